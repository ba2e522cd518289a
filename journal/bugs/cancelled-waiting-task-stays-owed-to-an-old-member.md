# A post owes word of a cancelled waiting task to an old member for the task's whole lifetime

**Open.** The tester of the fixes to keys, a model, found it when the audit's upgrade ended with a control message still owed.

**Cause.** The node now tells each member when a waiting task is called off, so that no restore can run it. A node of 0.5.0 keeps a control message that it does not know, and gives no receipt until it is upgraded.
So this came with the fix for tasks that ran after their cancellation, which was the worse bug. Nothing has been tried yet.

**Test.** The script `keys/cancelled-waiting-task-stays-owed-to-an-old-member` is expected to fail.
