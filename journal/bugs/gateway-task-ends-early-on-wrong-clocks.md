# A task ended early when the clocks were mended while its gateway restarted

- **Found by** the author of [an earlier fix](mended-clock-deletes-a-live-task.md), a model.
- **How it showed.** All clocks were two hours ahead when a task came. They were mended, the gateway restarted, and it deleted the task.
- **Cause.** Only the date told how long the gateway had been off. A date that is put forward did the same, and one put back a little let a task run late.
- **Fix.** A task is saved with the name of the machine's boot and the time since it. Within one boot no date is used.
- **Test.** In `crates/gateway/tests/gateway/`: `tasks.rs`, `a_restart_within_one_boot…`.
- **Cost.** Spool record 13, for each task.
- **Left.** The same across a reboot, which `keeping.rs` expects to fail. Half an hour off with clocks that were 2 h ahead reads exactly as three hours
  off with clocks that were 4.5 h ahead, and in the second case the task must not run. Only a neighbour that stayed up could tell them apart. An exported task's issuer gets a failed result.
