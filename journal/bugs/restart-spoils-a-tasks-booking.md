# After a restart, a task for another gateway no longer fitted its booking

- **Found by** the gateway's fixer, a model, by reading.
- **How it showed.** In a test whose two clocks differ by a millisecond, the retry had other bytes. The node would refuse it, and it would go as a second message.
  If only that one expired, the issuer would get a failed result for a task that had run.
- **Cause.** The age at the booking was worked out from the running time at first, and from the date after a restart.
- **Fix.** The booking keeps the time that the task had been held, and every try uses that.
- **Test.** In `crates/gateway/tests/gateway/`: `tasks.rs`, `a_task_for_another_gateway_is_retried…`.
- **Cost.** None.
