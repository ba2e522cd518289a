# A broker holds the repeat of a task past its lifetime

Release 0.5.0 mends or replaces what follows: see [Only a consumer's word delivers](../mqtt-consumers-acknowledge.md).

Found by the tester of the clients and connectors, a model, with real processes.

**How it showed.** A consumer ran a task and went offline. The broker was killed, and the bridge published the task again. The consumer came back after the lifetime, for which the manual told it to remember ids, and ran the task twice.

**Cause.** A repeat is in time when it is published, but the broker keeps it for ever. A task did not say its lifetime either.

**Fix.** Only in part. Every task has `lifetime_s`, so a consumer can skip a stale one, and the manual no longer lets it forget an id so soon.

**Test.** `clients/python/tests/test_mqtt_expiry.py`: `test_a_task_tells_its_consumer…`, and `test_a_broker_does_not_hold_the_repeat…`, which is expected to fail.

**Cost.** About 20 bytes in each task.

**Tried and undone.** An MQTT expiry on repeats (`experiments/mqtt-expiry-of-repeats.patch`). The tester of that fix, a model, showed two new losses. The later parts of a large task passed for repeats. And after a cut link the "repeat" was the only publication, so the broker dropped a task that was reported `delivered`.
The first could be mended, but not the second: the bridge repeats just when it cannot know whether the consumer has had a task. A silent loss is worse than a late repeat that the consumer can recognise.

**Wrong guess.** The first test demanded the lifetime exactly, and failed in 3 runs of 14. The node takes off the millisecond that a batch has waited.
