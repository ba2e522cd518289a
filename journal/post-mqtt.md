# MQTT as one more custody hand-off

**Problem.** Nothing may be lost while the broker is down, and the post may crash at any point.

| option | outcome |
| --- | --- |
| Watch the application's reads, as the console does, and spool for the broker | Not built. A watcher cannot push back, so its spool must drop or grow without bound. |
| Be the application, and acknowledge only what the broker has | Chosen. The node's store is the queue, and refusal reaches back to the sources. |

So a post has the bridge or its own application, not both. Others subscribe to the broker.

A page that was being published when the connection broke is kept and published again, even if its lifetime has since
ended. Handed back, it could be reported `expired` after the broker had passed it on.

Only rumqttc's codec is used. Its client's `publish` returns before a packet id is chosen, which makes it awkward to tell
which entry an acknowledgement is for. An oversized publication is cut short, refused and acknowledged: in a lasting
session, hanging up on it would bring it back for ever.

## Measured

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
