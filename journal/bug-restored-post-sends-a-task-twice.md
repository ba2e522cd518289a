# A post that was restored whole sent an MQTT task twice

- **Found by** the tester of the connectors, a model, by reading.
- **How it showed.** The post sent a task and was lost before the broker had its acknowledgement. Its backup was given the task again, and sent it
  under a new id.
- **Cause.** The old folder said that it knew all that the broker could repeat. Nothing in a whole copy shows that it is old.
- **Fix.** The broker holds the evidence. The post replaces a [mark](bug-broker-loses-what-it-acknowledged.md) at each start, and before a task if a
  second has passed. A folder whose mark is gone refuses unknown repeats as `in_doubt`, like a new one.
- **Test.** In `clients/python/tests/test_mqtt_rollback.py`: `test_a_post_that_is_restored_whole…`.
- **Cost.** Two round trips to the broker before a task, at most once for each second of sending.
- **Left.** A copy from the last second before the loss passes for the folder itself. A mark for every task would close that, but would allow under
  one task in each two round trips. A publisher's own repeat after a restore needs a `booking`.
