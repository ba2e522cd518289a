# The post lost its copy of pictures that the bridge passed ahead

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** With the store three quarters full of unwanted readings, the post kept about 50 of 150 pictures.
- **Cause.** Only reads waited for the post to save. An acknowledgement ahead of its turn let the node delete at once.
- **Fix.** That waits too, for the last page. A read also waits for all that its position has in hand, which covers what was found by watching.
- **Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_the_console_keeps_each_picture…`.
- **Cost.** An alert that passes a backlog waits for the post's sync, for 10 s at most.
