# Cancelling an order did nothing on a post whose data had been restored

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** `group cancel` succeeded, and the task ran later from a truck.
- **Cause.** The node cancels a task that it does not know only if it has noticed a lost disk. With no application to present a position, a restore
  passes for a restart. The post took `unknown_message` for a task that had just ended.
- **Fix.** Before any cancellation of a task that the post's folder has as open, the post tells the node that the task is real.
- **Test.** `an_issuer_can_cancel_a_lost_task_though_nothing_has_shown_that_its_disk_is_old` in `crates/lab/tests/promises/cancels.rs`, and
  `test_a_post_whose_data_was_restored_can_cancel_what_its_own_folder_remembers`.
- **Cost.** One more call within the process for each cancellation.

My first fix let the node cancel any task of another start. [Mistyped ids then passed](mistyped-cancel-says-cancelled.md).
