# A silent broker held up the console's orders and cancellations

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** Both took 29 s, and a drone ran a task that had been cancelled meanwhile.
- **Cause.** An MQTT order held the orders' lock while it waited for the broker.
- **Fix.** That of [cut-leaves-half-a-group-tasked](bug-cut-leaves-half-a-group-tasked.md).
- **Test.** `test_an_order_that_waits_for_a_silent_broker…` in `clients/python/tests/test_mqtt_rollback.py`.
