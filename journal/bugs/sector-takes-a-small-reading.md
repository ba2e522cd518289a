# One bad sector took a small reading with its outline

**Found by** the developer who added outlines, and measured by the tester of the fixes to stores, a model: with one zeroed sector on each of up to four nodes, 10 of 16 runs left messages with no report.

**Cause.** A reading's one outline lay next to it. Tasks and longer messages had two, and the store kept those apart.

**Fix.** The store lays an outline out with the second copies of its commit, a page from the piece, and does so again when it compacts (`Store::keep_apart`). One outline is then enough for any piece.
The mark is only in memory, and the node sets it again at each start, so the format is unchanged.

**Test.** `a_bad_sector_anywhere_on_a_lone_source_leaves_no_small_reading_unreported`, in `crates/lab/tests/promises/damage.rs`. It was expected to fail before, and now tries whole pages too.

**Cost.** No capacity, and a task's piece takes 46 bytes less. The commit of a reading is [padded](one-sector-takes-both-copies.md) like one with a note.

**What failed.** Two outlines for every reading cost the least store a tenth of its readings.
