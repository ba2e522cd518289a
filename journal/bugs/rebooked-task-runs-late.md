# A task for a second gateway lived longer by the time that its node was away

- **Found by** the gateway's fixer, a model, by reading.
- **How it showed.** In a test, a task of 600 s was booked, submitted 500 s later, and still left the second gateway after 100 s more.
- **Cause.** A booking fits one body, so the age block is as of the booking. The second gateway added only the time since the acceptance.
- **Fix.** There a task has no longer to live than its message had.
- **Test.** In `crates/gateway/tests/gateway/`: `second_gateway.rs`, `a_task_that_was_booked_long_before…`.
- **Cost.** None.
