# A task that the peer had was reported failed

- **Found by** the author of [its twin's fix](task-that-ran-is-reported-failed.md), a model, by reading.
- **How it showed.** In a test, a cut hid the peer's acknowledgement, the task expired, and its issuer got a failed result.
- **Cause.** The gateway took "not acknowledged" for "not received".
- **Fix.** A record goes to disk before a task's first transfer, and is removed if the peer refuses them all. Only a task without one fails.
- **Left.** A task that was sent into a cut and never arrived gets no result either. The gateway sees the same in both cases, TCPCL has no way to ask,
  and a task that is over must not be sent again. So its issuer knows what it knows of one that was passed on. The log and `exports_expired` tell of it.
- **Test.** In `crates/gateway/tests/gateway/`: `exports.rs`, `a_task_fails_only_if…`.
- **Cost.** Spool record 12, and one more sync for each exported task.
