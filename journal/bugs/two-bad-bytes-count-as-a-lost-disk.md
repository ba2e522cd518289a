# Two bad bytes counted as a lost disk

**Found by** the fault search, seed 3002001309.

**How it showed.** A small post restarted with two spoilt bytes, and put three messages in doubt.

**Cause.** A checksum of the notes from 260 s before had come back, so the bytes had hit the only copy of a tombstone. Tombstones are written at both ends of their commit, and a commit can span two segments.
Only the last copy was written again when its segment was compacted. A full store also wrote only one copy to begin with.

**Fix.** Both copies are followed through compaction. The second may use half of the room that is kept for marks, and on a full disk the reserve (`log/commit.rs`).
A note that has lost one copy gets another at the next start (`NoteSlot::mend`), so that damage does not add up.

**Wrong guess.** I took the full store for the whole cause. The new test failed in a store with 40 kB free.

**Test.** `a_spoiled_byte_brings_no_record_back_after_churn_however_full_the_store_or_its_disk` in the store's tests, and `a_note_that_has_lost_one_copy_gets_another` in `crates/lab/tests/promises/damage.rs`.

**Cost.** About 20 bytes more in a full store's commits. The format is unchanged.

**What is left.** Damage that takes both copies of a ledger: over 4 KiB in a row, or less where the store [cannot afford that distance](one-sector-takes-both-copies.md). Some length of damage takes any number of copies.
The node then no longer knows what it delivered, so it may neither deliver nor report `expired`, and doubt is the only true answer. `damage_that_takes_both_copies_of_a_ledger_never_delivers_a_message_twice` shows that limit.
A full store that removes more than about 30 scattered records in one commit still writes their tombstones once.
