# A disk that hung showed no fault

**Found by** the developer who mended hung-truck-disk-prevents-any-mirror. `status` listed no fault while the node accepted nothing.

**Cause.** A fault was noted only when a commit failed, and this one never returned.

**Fix.** `status` lists the disk as failing while a commit has been out for 10 s or more.

**Test.** `a_disk_that_hangs_shows_as_a_fault`, in `crates/lab/tests/promises/custody/second_copies.rs`.

**Cost.** None.
