# A task under a key of two hours ago was accepted and never sent

**Found by.** The tester of the applications, a model.

**How it showed.** The reply had the first task's id, and nothing ran.

**Cause.** For the gateway's sake, every booked task's key lasted its lifetime. But the bridge, `send --key` and both
clients book unasked.

**Fix.** The bridge marks its bookings, so that their keys last only an hour. `send --key` and the clients keep the longer
key. Their reply says `repeat`, and the command's help and the manual now say how long the key lasts.

**Tried first.** A key outlasted its hour only with a new field, which the gateway set. The tester of that fix, a model,
found that a gateway of 0.5.0 then ran a task twice beside a new node, and that a new gateway stalled beside an old node.

**Test.** `a_booked_tasks_brief_key_makes_a_new_task_after_an_hour`, and the script.

**Cost.** None. With `send --key` and the clients, a standing task still needs a new key each time, as in 0.5.0.
