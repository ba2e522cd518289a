# A cancellation waited behind a running task

**Found by** the tester of the core, a model. Tasks 1 and 3 were cancelled in one question while 1 was in hand, and 3 ran.

It is [the same fault](cancelled-task-runs-behind-one-in-hand.md), with the same fix and test.
