# A port has flows of its own, and carries no readings

## The problem

Sending to groups and sharing the posts' picture both need nodes to talk to each other. The inbox has one owner, so a service could receive nothing without taking it
from the application, and every message that it sent would raise reports there.

## Options

Only the first and the last were run.

| option | verdict |
| --- | --- |
| An odd extension on messages in the application's own flows | The review's design. Every reader of a flow would have to tell two kinds of piece apart: entries, doubt, floors, fates and refusals. Merely sharing the flows, without that work, fails 3 of 20 tests. |
| A kind of control message | It needs the least code, since those already bypass the inbox and 0.4.0 keeps unknown ones. But they are urgent, so firmware would go before readings and take the room kept for tasks. |
| A sixth class | It is the cleanest inside the node. But 0.4.0 cannot decode its flows, so no old relay would carry it. |
| **An odd extension, in flows with an epoch of their own** | Chosen. A flow is wholly a service's or wholly the application's, and old relays see only another start of the source. |

It adds no note and no timer. A receiver waits until it hangs up, and what waits for a service is found from the flows at each start. The ledgers drop duplicates
and give receipts as for any flow.

## Wrong guesses

**Separate flows would be enough to keep a stuck message out of the way.** Ports first carried readings too. With over 300 kB of them waiting for a service that was not listening,
only 21 of the application's 50 readings had crossed the relay after 5 s. A relay's `Hold` is for a destination and a class, and what the destination refuses counts in its queue.
This release leaves a port's refused flows out of the queue. Relays of 0.4.0 cannot be taught that, so ports carry only files, which hold up at most other files, and
alerts, which are never held. Neither planned service wants to compete with readings.

**A share at each end would bound the relays too.** A source with 16 MB has a window of 400 kB, which is more than a small relay has. Relays now have a share. Its first form let any piece
through that filled a gap, and a relay went over its share all the same. Now only the front message of a flow is excused.

**A share could count parts of messages like whole ones.** In a store of 200 kB, half of one message from a source that had burnt stopped the port for that message's lifetime.
A port with a service now refuses only while the service has something whole to take.

## What it costs

- Each head has 3 more bytes for the extension, and no date.
- Each port adds a ledger for each start of a source. A destination that must forget old starts therefore reaches that point sooner for that source's files or alerts.
- An offer does not name its port. So a run can be refused after it has crossed the link, where a full store would have refused the offer.
- Sending looks at every flow in the node to add up the port's bytes. It has not been measured on a post with thousands of flows.

## Tests

Five nodes in a ring send 150 messages on a port beside 150 readings, through power cuts, cut links, 10% loss and one lost disk. On seeds 20,001 to 20,400 every message arrived, only a
wiped destination saw one twice, and the applications saw nothing but their own. Real processes of 0.4.0 served as the relay and, until it was upgraded, as the destination.
