# A killed broker gave a task again after its key had lapsed

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** A task was in the broker's save, and then ran. After two hours without power, the broker gave it again, and the post took it for a new one.
- **Cause.** Time out of contact was left out of a key's hour only for what the broker flags as a repeat. A broker that has gone back does not know
  that it repeats.
- **Fix.** When its mark is gone, the bridge renews every key that was in use at the last contact. It now asks at every connection, since the broker
  alone may be off.
- **Test.** `test_a_task_that_a_killed_broker_gives_again…` in `clients/python/tests/test_mqtt_rollback.py`.
- **Wrong guess.** A moved date alone does not show it, since the node cannot prove that time, and keeps its own key. The test takes its disk too.
- **Cost.** Those keys cannot be used for new messages in the ten minutes after such a connection.
