# A task that a gateway had refused for now was passed by a later one

**Found by** a tester of the connectors' fixes, a model. A device ran "shut" before "open".

**Cause.** A [placeholder](gateway-pause-reorders-a-peers-tasks.md) was made only for a whole task after a pause, and lasted two minutes.

**Fix.** Every refusal for now of a peer's task leaves one, in one place in the code. It has no payload, has a little room of its own, and is kept in memory if the disk has none. It lasts as long as the task could.
The task at the head of a line may pass a full share, which could otherwise be full of the tasks that wait for it.

**Tests.** `tasks_that_a_full_spool_refuses_keep_their_order…` and the two before it. `a_refused_task_that_is_not_offered_again…` demanded the two minutes, and now demands the lifetime.

**Rejected.** Letting later tasks pass, and then refusing the first for good. That skips a task that has not expired.

**Cost.** If a peer drops a refused task, later ones from that source to that destination wait out its lifetime.

**Limits.** A fragment from a peer with BPSec keys cannot be checked, so it holds a place for only two minutes. A restart forgets the places that the disk had no room for.
