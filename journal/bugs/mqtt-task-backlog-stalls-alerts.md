# A backlog of MQTT tasks stopped alerts and replies

**Found by** the tester of the connectors, a model.

**How it showed.** With 1,500 tasks waiting and a slow disk, an alert took 78 s.

**Cause.** The bridge invited the whole backlog and read only 256, so the broker's acknowledgements were stuck behind the rest.

**Fix.** It invites 256, goes on reading up to 128 MiB, and lets pings pass a full window. Inviting fewer was not enough: mosquitto 2.0.11
keeps to the number only until the first acknowledgement, and the alert still took 66 s.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_the_brokers_answers…`.

**Cost.** The backlog is in the post's memory.
