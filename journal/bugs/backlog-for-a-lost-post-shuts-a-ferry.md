# A carrier that held a backlog for a lost post carried no tasks

**Found by** the tester of the core, a model.

**How it showed.** The only truck was 55% full of readings and files for a post that was gone. A task did not cross in three round trips.

**Cause.** A task with no route boards a hub as a spare. Spares stopped at 42% of the store, and were evicted from 50%, urgent or not.

**Fix.** At a hub, urgent spares have a share of 10%. Within it they board up to the 80% level, and make way only for the hub's own messages (`room.rs`). Beyond it they are evicted last.

**What failed.** At first the task was evicted as it was offered to its device: a piece in an open transfer counted as one that nobody needs.

**Test.** `a_carrier_with_a_backlog_for_a_lost_post_carries_tasks` in `crates/lab/tests/promises/custody/urgent_cargo.rs`.

**Cost.** A hub can have up to 10% less room for others' readings. A task larger than that share still waits for a hub that is under 42%.
