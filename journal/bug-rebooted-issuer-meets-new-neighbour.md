# One post's reboot holds up new tasks behind a stale one

**Found by** the tester of order, doubt and clocks, a model. **Still open.**

**Shows as** a new task that waits for what was left of an older one's lifetime, when its issuer was off past that lifetime and returns among nodes that it had not met.

**Cause.** Only a clock that was read before the restart proves time off. Without that, the old task is withheld and `overdue`, but may be alive.

**Why it stays.** Both suggested fixes end the old task on a new neighbour's word. But take an issuer whose clock was an hour behind, and was put right during a reboot of
a few seconds. Its disk, its clock and the neighbour's unbroken calendar are then just as after an hour off, and the old task is alive. Ending it would give up a live task by a clock.
Neither was built. What would help is evidence from before the stop, such as remembering more clocks than six.

**What changed.** The wait is no longer silent. The device [names the stale task](bug-live-task-given-up-by-a-timer.md), and cancelling it frees the rest.
