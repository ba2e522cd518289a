# A lost spool takes fragments, bundles in transit and status reports (open)

- **Found by** an audit of the limits, by a model. The manual called it a limit that no design can avoid, and it is a known issue again.
- **How it shows.** `apps/lost-spool-takes-what-was-acknowledged.py` loses each of the three, and none with a plain restart. CI expects it to fail.
- **Cause.** The gateway acknowledges these once they are in the spool, and the sender then lets go.

## Tried: leave them with the sender

`experiments/refuse-until-passed-on.patch` refuses and keeps, as the gateway does for a whole bundle while its node is away. *Strict* refuses each fragment until the node has the whole.
*Yielding* also takes one that is offered again with nothing new in between, so that no sender stalls. The file has 40 fragments, and time is virtual. The loss comes after 20 transfers.

| sender | today | strict | yielding |
| --- | --- | --- | --- |
| another gateway, no fault | 1 s, 40 transfers | not there after 3,000 s | 180 s, 219 transfers |
| the same, spool lost | lost | not there | lost |
| repeats a refused fragment first, no fault | 40 transfers | not there after 1,000 | 79 transfers |
| the same, spool lost | lost | not there | lost |
| puts a refused fragment last, no fault | 40 transfers | 79 transfers | 79 transfers |
| the same, spool lost | lost | arrives, 99 transfers | arrives, 99 transfers |

It saves the file only for one kind of sender, and our own gateways are not of that kind: they rest for a second after a refusal, and go back to the first fragment after five.
With *strict*, a spool that is lost just after the join also leaves the sender offering the other fragments without end. In transit, with the next peer away, none of 10 tasks was acknowledged, so no sender is relieved.
TCPCL has no way to ask again for what has been acknowledged.

## Begun, and the next to try: store them as messages

`experiments/message-to-oneself.patch` only lifts the node's refusal of a message to itself. In one run on real processes, a reading and a file of 64 kB then reached its own inbox.
Neither had a second copy after 8 s, and neither came back within 12 s of wiping the node. So that alone could outlast a lost spool, but not the loss of a disk that holds both.

The gateway's half is not built. It would acknowledge once its node has the message, and read it back as it does one from a second gateway, with the peer's name added, since that decides the classes and the keys.
