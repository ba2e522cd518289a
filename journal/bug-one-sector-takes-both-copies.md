# One bad sector took both copies of a note

**Found** by the fault search's author. It counted as a lost disk, so messages went into doubt.

**Cause.** The two copies were adjacent. Padding had been rejected because compaction packs records.

**Fix.** The store spots twins by their checksums in every commit, compaction included. It writes the second copies last, and pads so that they are 512 bytes from the first (`log/twins.rs`).

**Test.** `one_bad_sector_never_takes_both_copies_of_a_record_even_after_compaction` in the store's tests, and `a_bad_sector_anywhere_on_a_destination_causes_no_doubt_and_no_second_delivery` in `crates/lab/tests/promises/damage.rs`.

**Cost.** Up to 524 more bytes in a commit that writes a note, which compaction takes back. Padding is a mark that does not decode, so the format is unchanged.

Still open: a store with under 16 KiB to spare does not pad, longer damage such as a page of 4 KiB can take both copies, and a small reading has only [one outline](bug-damaged-message-gets-no-report.md).
