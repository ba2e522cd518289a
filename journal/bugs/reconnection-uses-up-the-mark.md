# A reconnection hid a later kill of the broker

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** The bridge reconnected, published nothing more, and the broker was then killed. An alert and a task that were `delivered` never
  reached their consumer.
- **Cause.** Asking for the mark uses it up, and only the next page left another.
- **Fix.** Each connection leaves a new mark as soon as it has its answer.
- **Test.** `test_a_kill_is_noticed_though…` in `clients/python/tests/test_mqtt_rollback.py`.
- **Cost.** Two packets and a sync for each log at each connection.
- **Left.** A kill is still missed if the connection is lost in the two round trips between the question and the new mark.
