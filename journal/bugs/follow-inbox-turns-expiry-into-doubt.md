# Python's loop turned an expiry into a doubt

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** A task that expired behind a slow one was reported `in_doubt`, though the loop never had it.
- **Cause.** It read 1,000 entries at once, and the node must take all of those to have started.
- **Fix.** Except at a post, it reads each task alone by default.
- **Test.** In `clients/python/tests/test_examples.py`: `test_a_task_that_expires_behind…`.
- **Cost.** A device syncs for each task, and [at first did for each entry](follow-inbox-is-slow-on-a-device.md). A post that is tasked must ask for `most=1`.
- **Not chosen.** A read that hands the rest of its page back. A delayed repeat of that read would hand back a task that had started, and `expired`
  would be false.
