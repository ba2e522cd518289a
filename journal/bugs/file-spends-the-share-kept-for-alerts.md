# A file spent the share that is kept for alerts

Found by the tester of radios, a model.

**How it showed.** With `bytes_a_day` at the receiver, one file left nothing, and the radio was silent for a day.

**Cause.** The receiver had granted a round trip's credit by the time that its bar rose.

**Fix.** It has no more credit outstanding than half of what is left above the last fifth, or one batch. That binds old
senders too.

**Test.** `crates/lab/tests/promises/radios.rs`: `a_file_leaves_the_end_of_its_receivers_allowance_for_alerts`.

**Cost.** Near the last fifth a transfer slows, and within it a task moves about 8 kB in each round trip. A few batches
still come out of that fifth.

**What failed.** Granting all that was left overshot by 30 kB of 1 MB, since headers and acknowledgements are billed
too.
