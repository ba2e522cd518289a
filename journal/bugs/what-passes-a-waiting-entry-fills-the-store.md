# What was acknowledged by id filled the store behind an entry that waited

- **Found by** the tester of the fixes to the connectors, a model.
- **How it showed.** One file had no subscriber. Readings passed it until a store of 4 MB was full of what was "kept for watchers", and 2,907 of 5,002
  came.
- **Cause.** Kept bodies were given up only along the log, which stops at the owner's position.
- **Fix.** When that is not enough, the older half of the rest goes. Watchers are told what they missed, as before.
- **Test.** `what_is_acknowledged_by_id_does_not_fill_the_store_for_a_watcher`, in `crates/lab/tests/promises/readers.rs`.
- **Cost.** None.
