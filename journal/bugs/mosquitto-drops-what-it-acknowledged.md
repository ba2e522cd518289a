# Mosquitto drops what it has acknowledged

**Found by** the tester of the connectors, a model.

**How it showed.** With its default queue of 1,000, 1,510 of 2,509 messages that were reported `delivered` never reached a consumer that was
away. A killed mosquitto likewise loses what came since its autosave.

**Cause.** It answers "success" whether or not a subscriber's queue took the message, and before it saves anything.

**Fix.** Only detection. The bridge follows `$SYS/broker/publish/messages/dropped`, and `status` reports any count above zero, with the
setting that prevents it.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_the_post_says_when…`.

The same holds for a subscriber that the access list lets read nothing: of 1,500 that were reported `delivered`, it had none, and nothing
shows it to the bridge.

**Why the bridge cannot prevent it.** The acknowledgement of a dropped message is byte for byte that of a kept one. The count comes only
every 10 s, is for all clients together, and names no message. Holding every receipt until the count had stood still would let one abandoned
session stop the bridge, and repeat each page to every other consumer for ever. MQTT tells a client nothing of a broker's disk either. Only
an acknowledgement from the consumer itself would prove delivery, and every consumer would have to be changed to give one.

The kill was [mended later](broker-loses-what-it-acknowledged.md).
