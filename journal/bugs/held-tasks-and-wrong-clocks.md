# Wrong clocks end a waiting task

This bug is open. [A new disk](new-disk-lengthens-a-held-tasks-life.md) and [a late repeat](held-task-repeated-after-its-lifetime-runs-twice.md) were once listed here, and are mended.

**Wrong clocks end a held task** (`wrong-clock-ends-a-held-task.py`). The tester of the core, a model, found it. It is the cost of [an earlier fix](overdue-held-task-silently-blocks-later-orders.md).
To remove `stop_if_in_the_way` would bring that bug back, and that one needs only a power cut.
Until a clock is put right or a node that stayed up comes by, post and member see the same in both stories: a reboot, and two clocks that agree on two hours off.
So the later task must either wait in both or pass in both. A period of grace would pass the script, whose clocks are put right after 10 s, but it would only move the window. This is by reading; no change was tried.
