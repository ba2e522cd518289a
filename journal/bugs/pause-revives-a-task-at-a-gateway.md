# A pause of a gateway or its node revived a task

- **Found by** the tester of the edges, a model.
- **How it showed.** A task of 10 s came during a pause of 30 s, and went on afterwards, in either direction.
- **Cause.** Ages and lifetimes cross the node's socket as spans, and the time that they lay in it was not counted.
- **Fix.** Going out, the node's uptime tells how long ago it made a page, and the ages grow by that. Coming in, a task's lifetime is worked out again
  just before it is submitted, and the node refuses the batch if it gets to it over 2 s later (`before_s`).
- **Twin.** A peer's task can lie in the paused gateway's socket. For 2 s after a pause, [its date decides](fresh-task-after-a-pause-is-dropped.md).
- **Not chosen.** Cancelling a task whose acceptance came late. The device would have it first.
- **Test.** In `crates/cli/tests/node/gateway.rs`: `a_task_that_ends_during_a_pause…` and `a_node_takes_no_batch…`. In `crates/gateway/tests/gateway/tasks.rs`:
  `a_task_that_is_read_just_after…` and `a_task_ages_while…`.
- **Cost.** A status call after a read that waited.
- **Left.** A node that is paused between that check and its own acceptance, some microseconds later. A node of 0.3.0 ignores the deadline.
