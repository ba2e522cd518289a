# A carrier that had evicted a task never took it again

**Found by** the tester of the core, a model.

**How it showed.** A sensor's backlog filled half a truck once, and a task was evicted. The emptied truck did not take it in four more rounds, and a later task waited behind it.

**Cause.** The truck's summaries went on listing the task as seen, until its lifetime ended.

**Fix.** An urgent piece that is evicted while it is still of use is taken out of the summary. So is one that came in a parcel and did not fit, which the test showed to be a twin. [A few tasks are not evicted at all](backlog-for-a-lost-post-shuts-a-ferry.md).

**Test.** `a_carrier_takes_a_task_again_that_it_has_evicted` in `crates/lab/tests/promises/custody/urgent_cargo.rs`.

**Cost.** The task is sent to that hub again, once it has room.
