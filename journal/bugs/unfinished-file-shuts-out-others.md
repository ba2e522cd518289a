# A file that stopped arriving shut others out

**Found by** the tester of custody and stores, a model.

**How it showed.** A post that was 1.4% full refused 700 kB for a whole lifetime.

**Cause.** One piece reserved room for its whole message, until that was whole or gone.

**Fix.** The reservation lapses after 20 s with no new piece. The pieces stay.

**Test.** `room_that_is_kept_for_a_file_that_has_stopped_arriving_is_given_back` in `crates/lab/tests/promises/full_stores/passing_over.rs`.

**Cost.** A file whose sender comes back may have to wait for room.
