# A retained task ran, and was also refused

**Found by** the tester of the connectors, a model.

**How it showed.** One `mosquitto_pub -r` got an id and then a refusal.

**Cause.** The broker clears the flag for an existing subscription, and sends a flagged copy at each new SUBSCRIBE.

**Fix.** The bridge asks for Retain As Published, and for retained messages only at its first subscription.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_task_that_is_published_retained…`.

**Cost.** None.
