# Three open bugs of held tasks

Their tests are expected to fail. **No fix has been tried for any of them,** for lack of time.

**A new disk lengthens a held task's life** (`new-disk-lengthens-a-held-tasks-life.py`). The tester of the core, a model, found it. With the node's disk lost, the post times its absence by the wall clock alone, and gives the node
what is left of the lifetime as if that were sure. The post could go by the node's calendar once a neighbour has confirmed that.

**Wrong clocks end a held task** (`wrong-clock-ends-a-held-task.py`). The same tester found it. It is the cost of [an earlier fix](overdue-held-task-silently-blocks-later-orders.md).
To remove `stop_if_in_the_way` would bring that bug back, and that one needs only a power cut.

**A task that is repeated after its lifetime runs twice.** The fault search found it, in seed 1999701705, the only failure among 5,000 unused drills from 1999700000. The post is restored from before the order, so the repeat is new to it.
The member bars an errand only for its lifetime.
