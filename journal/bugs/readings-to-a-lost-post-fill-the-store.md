# Expired readings to a lost post filled their source

**Found by** the tester of custody and stores, a model.

**How it showed.** After 1,075 readings a 128 kB store was 80% full with no reading in it.

**Cause.** Each expired message left a note, which only its destination's answer removed.

**Fix.** Once such notes pass about 3% of the store they are folded into ranges (`outbox/folded.rs`), and folds are joined to stay within as much again. Nothing is forgotten: if the post returns, each message is reported.

**Test.** `readings_for_a_post_that_is_lost_leave_room_and_are_still_reported_if_it_returns` in `crates/lab/tests/promises/full_stores/draining.rs`.

**Cost.** Note 100 is new. A fold has the age of its oldest message, so a destination that lost a disk during it calls all of it `in_doubt`. Each start still leaves one fold, a message of several pieces about 4 bytes, and tasks are not folded.

**What failed.** Dropping the notes after a month was rejected. It would break the promise of a report, and a small store fills in nine hours.
