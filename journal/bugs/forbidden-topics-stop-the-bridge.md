# A forbidden kind of topic stopped the MQTT bridge once many nodes had one

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** The access list forbade reports, and there were some for 14 nodes. No alert got through in 60 s.

**Cause.** Each topic rested by itself, and mosquitto hangs up on each refusal. Some forbidden topic was always due.

**Fix.** A refusal rests its whole kind for 3 s, and the topics of that kind that were refused before for 6 s. Those go last, the longest
refused first. With one rest for the whole kind, a single forbidden node would starve the others.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_reading_passes_a_kind…` and `test_an_alert_passes_that_of_a_node…`.

**Cost.** While one node's topic is forbidden, other nodes' messages of that kind go only half of the time.
