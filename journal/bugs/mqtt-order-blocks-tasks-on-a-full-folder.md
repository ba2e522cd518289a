# An order held up all MQTT tasks while the post's folder could not be written

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** A task behind an order neither ran nor was answered.
- **Cause.** The bridge repeats what is `unavailable` until it has an answer, and an order needs the folder.
- **Fix.** It passes that answer on, which tells the publisher to repeat the order under its key.
- **Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_task_passes_an_order…`.
- **Cost.** The publisher must repeat it.
