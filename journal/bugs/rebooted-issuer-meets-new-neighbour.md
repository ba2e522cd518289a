# One post's reboot held up new tasks behind a stale one

**Found by** the tester of order, doubt and clocks, a model.

**Showed as** a new task that waited for what was left of an older one's lifetime, when its issuer was off past that lifetime and returned among nodes that it had not met.

**Cause.** Only a clock that was read before the restart proves time off, and the issuer heard such a clock only in a hello. Without that, the old task is withheld and `overdue`, but may be alive.

**A wrong turn.** This was first held to be unfixable. Both suggested fixes end the old task on a new neighbour's word, and an issuer whose clock was put right during a short reboot would then give up a live task.
That is true, but the proof was not gone. It was only a few hops away.

**Fix.** An issuer with a task that only wall clocks call stale sends `AskTime` to each former neighbour that it has not met again (`witnesses.rs`). The answer is that node's monotonic clock, which is
a lower bound however late it comes, and counts as a hello's would. It asks at most once an hour: when it finds such a task, and when a device says that it is held up.

**Test.** `clocks::an_issuer_that_returns_among_strangers_asks_a_former_neighbour_for_its_time_off`, which also lets every clock jump instead, and demands that the task then runs.

**Cost.** Controls 81 and 82: up to six small messages and their answers, after such a restart only. A node of 0.3.0 does not answer.
If no former neighbour can be reached, or all were off too, this is [the blackout](known-tasks-wait-after-blackout.md).
