# A restored disk dropped waiting tasks

**Found by** the tester of the operator's tools, a model. After a restore of the node's disk from before the order, the file arrived and its task
stayed `unknown`. The manual said that nothing was needed.

**Cause.** The post gave up on a task whose file came from a start that the disk did not know.

**Fix.** That rule is removed. The task goes as it does after a restore of both, and the member skips it if it has had it.

**Test.** The script of this name. Also `test_an_old_folder_beside_a_new_disk_asks_the_members_who_has_had_the_task`.

**Cost.** An old folder beside a lost disk now has the open case of a whole restore: a cancellation that the member has not heard of is undone.
