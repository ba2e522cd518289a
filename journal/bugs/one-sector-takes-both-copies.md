# One bad sector took both copies of a note

**Found** by the fault search's author. It counted as a lost disk, so messages went into doubt.

**Cause.** The two copies were adjacent. Padding had been rejected because compaction packs records.

**Fix.** The store spots twins by their checksums in every commit, compaction included. It writes the second copies last, and pads so that they are 512 bytes from the first (`log/twins.rs`).

**Test.** `one_bad_sector_never_takes_both_copies_of_a_record_even_after_compaction` in the store's tests, and `a_bad_sector_or_page_anywhere_on_a_destination_causes_no_doubt_and_no_second_delivery` in `crates/lab/tests/promises/damage.rs`.

**Cost.** Up to 524 more bytes in a commit that writes a note, which compaction takes back. Padding is a mark that does not decode, so the format is unchanged.

## Whole pages

A card loses 4 KiB at once, so that is now the distance wherever the store can afford it: the padding may be a 32nd of the spare room, and an eighth of the garbage that the cap allows.
The test is `one_bad_page_never_takes_both_copies_of_a_record_nor_a_record_and_what_describes_it`.

**Cost.** A commit with a note or an own message writes one more page, in the same write and sync. Compaction takes it back, so a card wears about twice as fast under small commits.

**What failed.** A commit that only compacts has padding too, and could call for the next for ever, so compaction now waits for two paddings' worth of garbage. My first margin
ignored the cap's share for garbage, and the store's model test found room that never came back. Giving the simulated disk pages of 4 KiB, with its files of 8 KiB, made it compact at
every other commit. It has pages of one sector unless a test asks.

**What is left.** A cap under about 400 kB keeps 512 bytes, and a store with under 16 KiB to spare keeps none. There a page of padding is more than a compaction gains, so the store could not
stay under its cap. Damage that takes both copies still counts as a lost disk, which causes doubt and no wrong answer: `damage_that_takes_both_copies_of_a_ledger_never_delivers_a_message_twice`.
