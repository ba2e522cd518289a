# A post that was restored whole sent an MQTT task twice

- **Found by** the tester of the connectors, a model, by reading.
- **How it showed.** The post sent a task and was lost before the broker had its acknowledgement. Its backup was given the task again, and sent it
  under a new id.
- **Cause.** The old folder said that it knew all that the broker could repeat. Nothing in a whole copy shows that it is old.
- **Fix.** The broker holds the evidence. The post replaces a [mark](broker-loses-what-it-acknowledged.md) at each start, before it takes a task,
  and then every 5 s. A folder whose mark is gone refuses unknown repeats as `in_doubt`, like a new one.
- **Test.** In `clients/python/tests/test_mqtt_rollback.py`: `test_a_post_that_is_restored_whole…`.
- **Cost.** Four packets and a sync every 5 s at a post that takes tasks, and three round trips at its start.
- **Tried.** Replacing the mark before each burst of tasks. That cost two round trips each time, and a link that had died in one direction held back
  tasks that had already come.
- **Left.** A copy of a running post that is from after its last mark passes for the folder itself. A publisher's own repeat after a restore needs a
  `booking`.
