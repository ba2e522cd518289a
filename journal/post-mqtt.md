# MQTT as one more custody hand-off

Release 0.5.0 mends or replaces what follows: see [Only a consumer's word delivers](mqtt-consumers-acknowledge.md).

**Problem.** Nothing may be lost while the broker is down, and the post may crash at any point.

| option | outcome |
| --- | --- |
| Watch the application's reads, as the console does, and spool for the broker | Not built. A watcher cannot push back, so its spool must drop or grow without bound. |
| Be the application, and acknowledge only what the broker has | Chosen. The node's store is the queue, and refusal reaches back to the sources. |

So the bridge owns the inbox and the reports. Others subscribe to the broker, or watch.

A page that was being published when the connection broke is kept and published again, even if its lifetime has since
ended. Handed back, it could be reported `expired` after the broker had passed it on.

Only rumqttc's codec is used. Its client's `publish` returns before a packet id is chosen, which makes it awkward to tell
which entry an acknowledgement is for. An oversized publication is cut short, refused and acknowledged: in a lasting
session, hanging up on it would bring it back for ever.

## Two fleets, and brokers that refuse

In 0.2.0 every post 1 was client `embermesh-1`, so two fleets shared a session and each other's tasks. The id now has a
digest of the fleet's key. It does not have the topic: a changed topic would then orphan a session, whose queue would
grow unanswered. Instead the topic of each publication is checked, and an old one is refused aloud and unsubscribed.

Two fleets that both keep the default topic would still both obey it, and changing the default would break every
consumer. So the first post retains a claim on the topic, and a second takes no tasks from it.

Reading and then writing a claim is a race: two posts that were held in step both won it. MQTT has no compare-and-swap,
but a broker serves a client id on one connection at a time. So all posts claim a topic under one id, made from the topic, and a rival's
arrival ends the connection before a stale write. Flags written by each post and read back would also do, but a crash leaves both standing.
The holder goes on listening to the claim, and gives way if it is cleared and another takes it.

At each start the bridge empties the session of the old id, acknowledging only its own topic. A flag in the post's folder
would spare that, but not cover a replaced post. A broker never says that a queue is empty, so 300 ms of quiet stands for it.

MQTT 3.1.1 has no way to refuse a publication, so mosquitto acknowledged and dropped those over `message_size_limit`.
The guess that MQTT 5 would state the limit was half right:

| mosquitto 2.0.11 | what it does |
| --- | --- |
| `max_packet_size` | States it on connecting. |
| `message_size_limit` | States nothing, and answers with reason 0x95, which is not allowed in an acknowledgement and which the library cannot read. |
| any refusal, with `max_queued_messages 0` | Hangs up after answering. A limit that was learnt for one connection only gave an endless loop, so it is kept across them. |

A topic that the access list forbids holds up the inbox behind it. The console still shows what waits.

## Nobody has subscribed

"No matching subscribers" first counted as delivered, so a fire alert could be dropped with a receipt. The difficulty is that a position
acknowledges all before it, and a consumer of alerts alone looks just like one whose readings' subscriber is down.

| option | why not, or why |
| --- | --- |
| Wait, and nothing more | One unwanted reading stops every alert behind it. |
| Wait only while nobody subscribes to anything | Alerts are lost while their consumer is down and another is up. |
| Spool it in the post's folder, or under another topic | The source still hears `delivered`, and the spool has no bound. |
| **Wait, publish what is behind it from a watch, and let `may_drop` name unwanted classes** | Chosen. No receipt is false, and subscribers get their messages on time and once. |

The price is that receipts wait behind the unwanted message, and one that outlives its lifetime there is reported in doubt. My first version let it be reported
`expired` though a subscriber had it, so the bridge now tells the node what it has in hand first. Acknowledging single entries would give true receipts; it needs a change to the inbox.

## Rates

On the dev build, at a load near 35 on 32 cores, one run: a backlog of 40,000 readings of 300 bytes reached mosquitto at
41,000 a second, within its window of 20. Tasks came the other way at 180 a second, each with its two syncs; the fleet needs 0.6.

## Measured, with MQTT 3.1.1

Release build, mosquitto on loopback with no subscriber, a backlog of 100,000 readings of 300 bytes, a shared machine at
a load near 50, three runs each.

| | messages a second |
| --- | --- |
| at first | 10,200 to 10,400 |
| with `TCP_QUICKACK` before each read | 38,000 to 63,000 |

The first figure was too steady for so busy a machine, and the post was idle for 85% of it. It is 48 ms for each page of
500, which pointed at the broker's Nagle timer waiting for our delayed ACK. Our own `TCP_NODELAY` does nothing for that.

The fault test stops the broker three times and kills the post three times under load. In three runs it sent 6,600,
8,200 and 15,000 readings. None was lost, and the consumer saw 2,230, 1,025 and 197 repeats, each with its first id.

Not tested: a broker that is killed, which loses whatever it had not saved.
