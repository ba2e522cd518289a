# A replay after a restart left out the tasks that had passed a reading

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** Two tasks passed a reading that nobody wanted. Broker and post lost power. The consumer never got the two, and got a third.
- **Cause.** What had gone before its turn was known only in memory, and the replay stopped at the acknowledged position.
- **Fix.** The replay asks the bridge's record, which is on disk before the receipt leaves, and always reads to the end of the log.
- **Test.** `test_tasks_that_passed_a_reading…` in `clients/python/tests/test_mqtt_rollback.py`.
- **Cost.** A replay reads the unacknowledged backlog once.
