# `expired` for an alert that the MQTT consumer had

**Found by** the tester of the connectors, a model.

**How it showed.** An alert passed a waiting reading, the node's disk was lost, and the source heard `expired`.

**Cause.** What was published before its turn never entered the record, which still claimed to have missed nothing.

**Fix.** It enters the record as soon as the broker has taken it, and [is acknowledged](mqtt-unwanted-message-holds-up-receipts.md).

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_the_record_has…`.

The broker still takes a message before the record has it. That gap was [closed later](mqtt-expired-as-the-disk-is-lost.md).
