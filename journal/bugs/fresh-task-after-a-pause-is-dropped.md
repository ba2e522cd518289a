# A fresh task that came just after a pause ended early

- **Found by** the tester of the fixes, a model. [An earlier fix](pause-revives-a-task-at-a-gateway.md) caused it.
- **How it showed.** After a pause of 20 s, a new task of 19 s was refused, and one of 30 s was acknowledged and dropped after 10.
- **Cause.** Every peer's task was charged the whole pause, for 2 s. I had taken that for a fair cost.
- **Fix.** In that time a task's date decides, up to the length of the pause. One with no date, or [that the pause may have ended](pause-revives-a-task-from-a-peer-that-is-ahead.md), is refused for now, and its sender keeps it.
- **Not chosen.** Sparing only new sessions. A fresh task on an old one would still end early.
- **Test.** In `crates/gateway/tests/gateway/tasks.rs`: `a_task_that_is_read_just_after…`.
- **Cost.** A retry for an undated task.
