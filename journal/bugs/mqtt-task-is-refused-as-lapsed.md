# MQTT tasks were refused as lapsed

- **Found by** a tester of the connectors' fixes, a model.
- **How it showed.** With the broker 0.3 s away and a local task each second for the same drone, 19 of 30 were refused.
- **Cause.** [The fence](fresh-copy-of-a-post-sends-a-task-twice.md) put a round trip between booking and submitting, in which any other task lapses the booking.
- **Fix.** It was undone. Booking again for ever would starve.
- **Test.** `test_tasks_and_orders_that_have_come…` in `clients/python/tests/test_mqtt_rollback.py`.
