# Wrong clocks end a waiting task

This bug is mended. [A new disk](new-disk-lengthens-a-held-tasks-life.md) and [a late repeat](held-task-repeated-after-its-lifetime-runs-twice.md) were once listed here, and are mended.

**Wrong clocks end a held task** (`wrong-clock-ends-a-held-task.py`). The tester of the core, a model, found it. It is the cost of [an earlier fix](overdue-held-task-silently-blocks-later-orders.md).
To remove `stop_if_in_the_way` would bring that bug back, and that one needs only a power cut.
Until a clock is put right or a node that stayed up comes by, post and member see the same in both stories: a reboot, and two clocks that agree on two hours off.
So the later task must either wait in both or pass in both. A period of grace would pass the script, whose clocks are put right after 10 s, but it would only move the window. This is by reading; no change was tried.

**Fix (0.7.0).** The later task waits in both, as a plain task does, and `stop_if_in_the_way` is gone. The wait is no longer silent: `group state --missing` names the earlier order, and cancelling that frees the rest.

**Tests.** The script, and `one_that_only_wall_clocks_call_over_holds_up_a_later_one_until_it_is_cancelled`.
