# Reports that nobody read filled a small store

**Found by** the tester of order and reports, a model.

**How it showed.** After about 2,900 expired readings, a 128 kB sensor that never read its reports refused all readings.

**Cause.** Each report took 35 to 76 bytes until it was read.

**Fix.** Unread reports are joined into batches of 256 and stored as ranges (`log/packing.rs`). None is dropped. `status` now says what fills a store.

**Test.** `reports_that_nobody_reads_leave_room_and_are_all_kept` and `the_status_says_what_fills_a_store` in `crates/lab/tests/promises/full_stores/draining.rs`.

**Cost.** Note 101 is new. The reports of an application that has never read any may outgrow their second copies. They still take about half a byte each, and results take their text, so a store can fill in the end.

**What failed.** A node used to fill before its neighbour's share for second copies did, and packing broke that. A node whose application has ever read its reports now refuses when their second copies take 20%.
