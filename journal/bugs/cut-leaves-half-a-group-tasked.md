# A broker that was killed during an order left part of the group untasked

- **Found by** a tester of the connectors' fixes, a model.
- **How it showed.** Of 300 members, 128 were tasked, and nothing resumed the order.
- **Cause.** [The fence](fresh-copy-of-a-post-sends-a-task-twice.md) came before each batch of an order, and its failure ended the order.
- **Fix.** It was moved ahead of the whole order, and then undone.
- **Test.** `test_an_order_that_has_begun…` in `clients/python/tests/test_mqtt_rollback.py`.
