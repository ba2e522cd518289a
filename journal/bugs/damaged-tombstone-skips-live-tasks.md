# A damaged tombstone brought old records back

**Found** by the tester of custody, a model. Two bad bytes made a device take its disk for lost and skip live tasks, and made an issuer report `overdue` after `delivered`.

**Cause.** A tombstone was written once. Without it, outdated notes broke the notes' checksum, and a delivered task was held again.

**Fix.** Each commit has its tombstones at both ends.

**Test.** `a_spoiled_byte_costs_at_most_one_record_and_brings_none_back` in the store's tests, and `a_few_bad_bytes_anywhere_take_back_no_report_and_skip_no_task` in `crates/lab/tests/promises/damage.rs`.

**Cost.** About 20 bytes a commit, so the bound on the usual commit's size went from 410 to 435 bytes. A full store writes one copy, since removal must never need room. The format is unchanged.
