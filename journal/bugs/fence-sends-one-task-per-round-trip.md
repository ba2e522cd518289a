# MQTT tasks went one in each round trip

- **Found by** a tester of the connectors' fixes, a model.
- **How it showed.** With the broker 0.3 s away, 100 tasks took 66 s. Behind readings on a slow uplink, 30 took 100 s.
- **Cause.** [The fence](fresh-copy-of-a-post-sends-a-task-twice.md) came before each task.
- **Fix.** Sharing it among up to 64 gave 150 in 9 s. It was then undone.
- **Test.** `test_tasks_and_orders_that_have_come…` in `clients/python/tests/test_mqtt_rollback.py`.
