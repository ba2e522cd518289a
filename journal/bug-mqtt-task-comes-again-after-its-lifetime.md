# A broker held the repeat of a task past its lifetime

Found by the tester of the clients and connectors, a model, with real processes.

**How it showed.** A consumer ran a task and went offline. The broker was killed, and the bridge published the task again. The consumer came back after the lifetime, for which the manual told it to remember ids, and ran the task twice.

**Cause.** A repeat was in time when it was published, but the broker kept it for ever. A task did not say its lifetime either.

**Fix.** A repeat of a task has the time left as its MQTT expiry, and every task has `lifetime_s`.

**Test.** `clients/python/tests/test_mqtt_expiry.py`: `test_a_broker_does_not_hold_the_repeat…`. The tester's script failed before and passes now.

**Cost.** 5 bytes in a repeat. If the killed broker had lost the first publication too, a consumer that stays away past the lifetime no longer gets the task late.

**Rejected.** An expiry on first publications. The broker would silently drop a task that was reported `delivered`, with no fault at all. A consumer can skip a stale one by `observed_at` and `lifetime_s`. That also covers a repeat after the post's own crash, which the bridge cannot tell from a first.

**Wrong guess.** The first test demanded the lifetime exactly, and failed in 3 runs of 14. The node takes off the millisecond that a batch has waited.
