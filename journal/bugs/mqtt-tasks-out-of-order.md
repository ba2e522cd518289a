# The bridge published later tasks before earlier ones

**Found by** the tester of the connectors, a model.

**How it showed.** A consumer that subscribed in mid-page got tasks 31 to 59, and then 0 to 30.

**Cause.** The bridge went on through the page after a task had found no subscriber.

**Fix.** An issuer's next task is published only once the broker has taken the one before. The same goes for the reports on one message.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_tasks_stay_in_order…`.

**Cost.** A round trip to the broker for each task of one issuer.
