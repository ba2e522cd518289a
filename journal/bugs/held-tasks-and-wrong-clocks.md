# Three bugs of held tasks

All three are open, and their tests are expected to fail. A partial fix of the first is `experiments/vouched-date-after-a-lost-disk.patch`. It is not applied, since no tester has tried it and it can end a live task.

**A new disk lengthens a held task's life** (`new-disk-lengthens-a-held-tasks-life.py`). The tester of the core, a model, found it. With the node's disk lost, the post times its absence by the wall clock alone, and gives the node
what is left of the lifetime as if that were sure.
The guess that the node's calendar would do was wrong, by reading: a new disk does not take a date from a neighbour that its wall clock disagrees with.
With the patch, the folder's anchor keeps a date for which a second clock vouched. After a lost disk, the first such date shows how much time was left out, and the node shortens the task's life by that. Nothing waits for it.
The script ran the task at 71 s before, and passes with the patch. The cost is that a voucher whose clock is ahead can end a live task at such a post.
By reading, three cases are left: the post restarts again before it hears a voucher, no clock vouched before the loss or does before the task is sent, and the post's own clock is ahead.

**Wrong clocks end a held task** (`wrong-clock-ends-a-held-task.py`). The same tester found it. It is the cost of [an earlier fix](overdue-held-task-silently-blocks-later-orders.md).
To remove `stop_if_in_the_way` would bring that bug back, and that one needs only a power cut.
Until a clock is put right or a node that stayed up comes by, post and member see the same in both stories: a reboot, and two clocks that agree on two hours off.
So the later task must either wait in both or pass in both. A period of grace would pass the script, whose clocks are put right after 10 s, but it would only move the window. This is by reading; no change was tried.

**A task that is repeated after its lifetime runs twice.** The fault search found it, in seed 1999701705, the only failure among 5,000 unused drills from 1999700000. The post is restored from before the order, so the repeat is new to it.
The member bars an errand only for its lifetime.

The shrunk case (`embermesh sim --replay 1999701705 --shrink`) has three steps. At 42 s a file and a task, each of 60 s, are ordered while the member is in reach. At 104 s the post is rolled back by 86 s, to before the order.
Both commands are then repeated, after the lifetime. The post has no trace of the key, so it gives the task a new id and a whole lifetime. By reading, the member still has its `ErrandNote`, but `Errands::is_repeat` ignores one whose lifetime is over.
To drop that condition is one line, but no safe fix: groups.md says that a key is remembered for the task's lifetime, so a program that uses it again afterwards would have a new task skipped. And only the latest 32 ended errands are kept.
A fix needs the member to tell a repeat from a new order under an old key. No change was tried.
