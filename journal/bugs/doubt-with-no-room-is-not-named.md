# A task in doubt that found no room held up the next in silence

- **Found by** the fault search, seed 855003731.
- **How it showed.** A device of 128 kB was half full of readings in doubt. It refused a task of 42 kB from before its loss for ever, the next task waited, and the issuer was told nothing.
- **Cause.** A [task that finds no room](shut-out-task-names-nothing.md) named only the tasks that it waits for. This one was the first.
- **Fix.** It names itself if a lost disk may have run it (`inbox/blockers.rs`). Cancelling it frees the rest.
- **Test.** `a_task_in_doubt_that_finds_no_room_is_named` in `crates/lab/tests/promises/found.rs`. All 20 timings failed before.
- **Cost.** None.
