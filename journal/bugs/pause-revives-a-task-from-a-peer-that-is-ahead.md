# A pause revived a task whose sender's clock was ahead

- **Found by** the tester of the last fixes, a model, in [an earlier fix](fresh-task-after-a-pause-is-dropped.md).
- **How it showed.** A task of 10 s lay in the socket for 25 s, and ran.
- **Cause.** Its date decided how long it had lain there, and made it look fresh.
- **Fix.** A task that the pause may have ended is refused for now, whatever its date.
- **Test.** In `crates/gateway/tests/gateway/`: `tasks.rs`, `a_task_that_is_read_just_after…`.
- **Cost.** A retry. A longer task from such a peer can still gain as much as its clock is ahead, up to the pause.
