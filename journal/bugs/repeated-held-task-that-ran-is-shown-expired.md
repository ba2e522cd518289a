# A repeated held task that had run was shown as expired

**Found by** the tester of the core, a model. A post was restored to between a file's order and its task's. Both were repeated while the member was away, and the lifetime ended.

**Cause.** The start that took the order counted as the only one that could have sent it. But any start since the file's could have.

**Fix.** A start vouches for a task only if it also took the file. Otherwise it asks the member.

**Test.** The script of this name.

**Cost.** After a restart between the two orders, a task that runs out is `overdue` until its member answers. If the member has lost its disk since the order, the task can be skipped in doubt.
