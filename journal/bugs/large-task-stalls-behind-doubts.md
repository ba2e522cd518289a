# A large task waited 90 s on its way to a small device that had lost its disk

**Found by** the fault search, seeds 860015889 and 860002286.

**How it showed.** The task in doubt was cancelled, and the next came 90 to 100 s later.

**Cause.** A refusal says for 90 s which pieces their destination has no room for, and later ones overtake those. Two things went wrong meanwhile.

- Only 4 KiB may overtake before a custody signal. A full relay passes a task through its memory, and signals nothing until all of it has arrived.
- The blocked pieces were offered only when nothing could overtake. A later task that was refused for want of them used up every turn.

**Fix.** A message overtakes whole (`relay/overtaking.rs`). The blocked pieces go first once those that overtake have been refused (`relay/outlook.rs`).

**What failed.** Choosing whole messages was not enough: a run takes only their first pieces, which then filled the 4 KiB.

**Test.** `a_large_task_overtakes_doubts_whole_through_a_full_relay` and `a_task_that_is_refused_does_not_keep_its_predecessor_from_being_offered`, in `crates/lab/tests/promises/found.rs`.

**Cost.** A relay may be offered more than it has room for, and refuses it.
