# A large task got no second disk on a small neighbour

- **Found by** the fault search, seed 860000929.
- **How it showed.** A post had a task of 42 kB beside an empty truck with a store of 128 kB. It lost its disk 57 s later, and the task was gone.
- **Cause.** The truck first took most of the task as spare copies, up to their level of 42%. When it was asked to mirror the task, those spares counted against the flow's share of 40%, so it refused.
- **Fix.** For a mirror, as for custody, only what is owed counts against that share (`level_for` in `room.rs`). Readings had the same fault.
- **Test.** `spares_of_a_large_task_do_not_keep_a_small_neighbour_from_mirroring_it` in `crates/lab/tests/promises/found.rs`. All 20 timings failed before.
- **Cost.** Spares that are already stored can become mirrors a little beyond the share.
