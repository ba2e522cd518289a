# Three open bugs of held tasks

All three were found on real processes, and their scripts are expected to fail. **No fix has been tried for any of them,** for lack of time.

**A new disk lengthens a held task's life** (`new-disk-lengthens-a-held-tasks-life.py`). The tester of the core, a model, found it. With the node's disk lost, the post times its absence by the wall clock alone, and gives the node
what is left of the lifetime as if that were sure. The post could go by the node's calendar once a neighbour has confirmed that.

**Wrong clocks end a held task** (`wrong-clock-ends-a-held-task.py`). The same tester found it. It is the cost of [an earlier fix](overdue-held-task-silently-blocks-later-orders.md).
To remove `stop_if_in_the_way` would bring that bug back, and that one needs only a power cut.

**An upgrade swaps two held tasks** (`upgrade-swaps-two-held-tasks.py`). The tester of the operator's tools, a model, found it. A full node takes the shorter, later order of 0.5.0 first, and sends orders as it took them.
