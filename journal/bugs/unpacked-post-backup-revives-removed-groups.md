# A removed group came back after a backup was unpacked over a post's folder

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A group that was set and removed after such a restore was there again at the next start.

**Cause.** The folder then has two records of a row. The post knew only the later, and removed only that.

**Fix.** It removes the earlier ones as it opens the folder.

**Test.** `crates/post/src/shelf.rs`: `a_row_that_an_unpacked_backup_has_doubled_stays_removed`. It failed without the fix.

**Cost.** None.
