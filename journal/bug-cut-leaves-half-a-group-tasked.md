# A broker that was killed during an order left part of the group untasked

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** Of 300 members, 128 were tasked, and nothing resumed the order.
- **Cause.** [The round trip before sending](bug-fresh-copy-of-a-post-sends-a-task-twice.md) came before each batch of an order, and its failure ended the order.
- **Fix.** All members are booked first. One round trip follows, outside the lock that orders share, and then the order needs the broker no more.
- **Test.** `test_an_order_that_has_begun…` in `clients/python/tests/test_mqtt_rollback.py`.
- **Left.** A member that must be booked again in between gets no new round trip. A copy of the folder from just then could task it twice.
