# A fresh copy of a post sent an MQTT task twice

- **Found by** the developer of [the earlier fix](bug-restored-post-sends-a-task-twice.md), a model.
- **How it showed.** A running post was copied. Within 5 s it sent a task, and was lost before the broker had its acknowledgement. The copy was given
  the task again, and the drone ran it twice.
- **Cause.** The mark that tells a folder from its old copies was replaced by a timer.
- **Fix.** It is replaced between booking a message and submitting it, for orders too, and the timer is gone. So a copy either has the booking, and
  sends the same message, or lacks the marks, and refuses the repeat as `in_doubt`.
- **Test.** `test_a_copy_of_a_running_post…` in `clients/python/tests/test_mqtt_rollback.py`.
- **Cost.** One or two round trips to the broker and a sync for each order, and for each batch of up to 64 messages that wait together. A link that has died towards the broker
  holds back what has already come, until the next connection. No design avoids both: a post that sends without a word to the broker leaves a copy
  no way to tell itself from a folder that crashed just before.
- **First try.** A round trip for each message. With 0.6 s to the broker that is under two tasks a second, and a tester's older script, which
  publishes ten, timed out. `test_tasks_that_wait_at_the_broker_share…` covers the batches.
