# A task that was cancelled long before still started

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** It waited in a page that Python's loop, the bridge or the gateway had read. 39 s after its cancellation it was asked for again,
  came as live, and ran.
- **Cause.** What has been served can no longer be reported `expired`, so the device did nothing at all with its cancellation.
- **Fix.** The device notes that it may have run, and stores it with an age that ends its lifetime. An acknowledgement of the first serving still
  delivers it. Asked for again, it comes as `skipped`, also after a restart.
- **Test.** `questions::a_task_that_is_cancelled_in_hand…`, and `test_tasks_pass_any_number…` for the bridge.
- **Cost.** Such a task ends `in_doubt`. No format changes. With no room to store the piece again, the cancellation lasts only until a restart.
