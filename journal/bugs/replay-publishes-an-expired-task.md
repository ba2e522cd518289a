# A replay published a task after its lifetime

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** Broker and post were off for 45 s. A task of 15 s was then published again.
- **Cause.** The replay went by the age that a watch shows. That is the lower bound, which leaves out time off until it is proven.
- **Fix.** It asks the node how long the task surely has left, by the upper bound. Until a neighbour has confirmed the time, the task waits, as it
  would in the inbox, and so do later ones of its issuer.
- **Test.** `test_a_task_that_expired_while_the_post_was_off…` in `clients/python/tests/test_mqtt_rollback.py`.
- **Cost.** One call to the node for each replayed task.
