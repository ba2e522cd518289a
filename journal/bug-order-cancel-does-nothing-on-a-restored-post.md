# Cancelling an order did nothing on a post whose data had been restored

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** `group cancel` succeeded, and the task ran later from a truck.
- **Cause.** The node cancelled a task that it did not know only if it had noticed a lost disk. With no application to present a position, a restore
  passes for a restart. The post took `unknown_message` for a task that had just ended.
- **Fix.** That condition is gone. An issuer cancels any task of an earlier start whose outcome it does not know.
- **Test.** `an_issuer_can_cancel_a_lost_task_though_nothing_has_shown_that_its_disk_is_old`, in `crates/lab/tests/promises/cancels.rs`.
- **Cost.** A mistyped id of an earlier start is no longer refused, and costs a question to the device. Cancelling a long-forgotten task can repeat
  its `delivered`.
