# A task whose cancellation came too late was left out of an MQTT replay

- **Found by** the tester of the last fixes, a model.
- **How it showed.** Tasks were cancelled just after they were sent, their consumer was away, and the broker was killed. In two runs, 3 and 5 that
  were reported `delivered` never reached the consumer, and later ones did.
- **Cause.** A cancellation ends the lifetime of the node's copy, from which the replay read.
- **Fix.** The replay reads [the bridge's own copies](killed-broker-loses-what-the-node-let-go.md), which have the lifetime that was published.
- **Test.** `test_a_task_that_was_cancelled_as_the_broker_took_it…` in `clients/python/tests/test_mqtt_rollback.py`.
