# MQTT tasks waited behind more than 500 messages that nobody wanted

- **Found by** the developer of the connectors' fixes, a model, by reading.
- **How it showed.** With a subscriber for tasks alone, none came behind 1,200 readings.
- **Cause.** Only a read shows whose turn it is, and a read begins at the head. A watch also shows tasks that are withheld.
- **Fix.** The bridge takes tasks in hand by watching, and then asks the node which of those are in turn.
- **Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_tasks_pass_any_number…`.
- **Cost.** One more request inside the process.
