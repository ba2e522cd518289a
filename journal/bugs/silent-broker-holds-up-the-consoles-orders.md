# A silent broker held up the console's orders and cancellations

- **Found by** a tester of the connectors' fixes, a model.
- **How it showed.** Both took 29 s, and a drone ran a task that had been cancelled meanwhile.
- **Cause.** [The fence](fresh-copy-of-a-post-sends-a-task-twice.md) waited for the broker under the orders' lock.
- **Fix.** It was moved out of the lock, and then undone.
- **Test.** `test_tasks_and_orders_that_have_come…` in `clients/python/tests/test_mqtt_rollback.py`.
