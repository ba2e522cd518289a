# Mending a gateway's clock deleted a live task

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** A gateway was two hours fast, and its one neighbour was right. After the clock was mended and the gateway restarted, a
task of an hour was deleted seconds old.

**Cause.** [An earlier fix](gateway-downtime-revives-task.md) saved the later date of a tie as if it were sure. The date then seemed to
have gone back.

**Fix.** The earlier date is saved too, and counts if the later has proved impossible. Saving only the earlier one would delete the task
when a slow clock is mended.

**Test.** In `crates/gateway/tests/gateway/`: `tasks.rs`, `a_task_that_came_while_two_clocks…`.

**Cost.** One more spool record, with tag 8, for a task that comes during a tie.

**Left.** If no clock was right when the task came, and the date then goes back while the gateway is off, the time off cannot be known. The
task is deleted, since it must not run late. If the gateway is off for longer than the later clock was fast, the task's age is too low by
that error.
