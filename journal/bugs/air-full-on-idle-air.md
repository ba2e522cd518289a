# A source refused readings on idle air

**Found by** the tester of the second set of fixes, a model. The [refusal itself](backlog-stays-on-one-disk.md) caused it.

**How it showed.** After a mirror had left earshot, 13 of 20 readings were refused. [After an outage](air-full-after-every-outage.md), all were for the whole drain.

**Cause.** The source looked at what was waiting only when it was offered a reading. So it missed a copy that was made and had gone in between, and kept counting what it had accepted beside a neighbour that was already dead.

**Fix.** It looks whenever the flow changes, and forgets what is waiting once it has nobody to copy to.

**Test.** `readings_whose_mirror_has_gone_are_no_sign_of_full_air` and `readings_from_just_after_a_cut_count_as_part_of_the_backlog`, in `crates/lab/tests/promises/custody/full_air.rs`.

**Cost.** An overloaded source that loses all its meetings starts counting afresh.
