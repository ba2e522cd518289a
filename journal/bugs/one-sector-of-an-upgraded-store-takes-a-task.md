# One bad sector of an upgraded store took tasks with no report

**Found by** the tester of the operator's tools, a model. Two of twelve tasks were never reported.

**Cause.** 0.3.0 wrote a task beside its outline and a note beside its copy, and outlined no reading. An upgrade left all that as it was.

**Fix.** The first start on an older store has every segment compacted, which sets them apart. Moving only the copies was tried first, but a bad sector then still took an old tombstone, which brought records back. Every start writes the outlines that are missing, while the store is under 42% full.

**Test.** `after_the_first_start_one_bad_sector_takes_no_note_and_no_trace_of_an_own_message`, in `crates/node/src/tests/upgrade.rs`.

**Cost.** The whole store is written once more. One with no room to spare goes without, and a restart meanwhile leaves the rest to ordinary compaction.
