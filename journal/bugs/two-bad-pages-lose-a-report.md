# Two bad pages took a message and its report

**Found by** the developer of the search of lone sources, a model. It is mended for stores of about 1.2 MB and more.

**How it showed.** Two pages in a row went bad at a source with no neighbour, and some readings were neither delivered nor reported. At a destination the same damage counted as a lost disk.

**Cause.** A message and its outline, like the two copies of a note, lay one page apart.

**Fix.** They lie two pages apart where the store has the room. The format is the same.

**Cost.** These are the bytes that a real sensor wrote for each reading of 300 bytes, in two runs of each build.

| | before | after |
| --- | --- | --- |
| alone, one at a time | 9,120 and 9,134 | 9,120 twice |
| alone, in batches of 100 | 518 and 528 | 552 and 557 |
| beside its post | 9,188 twice | 9,093 and 9,106 |

**Tests.** `what_two_bad_pages_take_is_reported`, `two_bad_pages_in_a_row_cause_no_doubt`, and the random histories in the store's `copies.rs`.

**A wrong guess.** The first two passed at once, but so did a test of eight pages. A simulated file is only 8 KiB long, and damage ends with its file. These tests now use files of the real length.
Copies in different files count as apart, however near their ends they lie.

## What is left

Any distance loses to damage that is longer, so `nor_do_four` is expected to fail. A source's reports [no longer rest on the distance](long-damage-loses-a-report.md).

A store of under 400 kB still keeps its copies only a sector apart. `experiments/a-page-apart-in-a-small-store.patch` pads a whole page while 32 KiB are free,
and both tests of small stores then pass. But such a store may keep only about 6 kB of garbage, and a commit that clears the padding pads again. With real pages, the store's model test and
`a_full_store_refuses_then_recovers_unaided` then fail, because freed room does not come back. A first form of it, which padded down to 16 KiB, also had a sensor of 128 kB write 16 to 17 kB for a reading in place of 10 to 11.
