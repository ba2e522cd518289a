# `expired` for an alert that the MQTT consumer had

**Found by** the tester of the connectors, a model.

**How it showed.** An alert passed a waiting reading, the node's disk was lost, and the source heard `expired`.

**Cause.** What was published before its turn never entered the record, which still claimed to have missed nothing.

**Fix.** It enters the record as soon as the broker has taken it, and [is acknowledged](bug-mqtt-unwanted-message-holds-up-receipts.md).

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_the_record_has…`.

**Left.** The broker takes a message before the record has it. If the post dies in between and also loses its data disk, the message is
published again if it is alive, and called `expired` if it is not. Recording it first would be worse: a record can say only "had" or
"skipped", and either would lose a live message that the broker never got.
