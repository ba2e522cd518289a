# What an outbox had saved never left once its disk was full

**Found by** the tester of the applications, a model. An alert and 198 readings stayed beside a healthy node. A backlog over 2 MB also stayed if the
temporary folder was small.

**Cause.** Each step of handing over first writes, and SQLite's log had taken all the room. The query for the next messages sorted every body in a
temporary file.

**Fix.** The log is kept to 32 pages, and so is written over in place. A ballast file holds 256 KiB, which is given up when a write of the hand-over
fails, and no new message is saved until it is back. The query groups only the numbers, in memory.

**Tried, and wrong guesses.** An index would also mend the query, but creating it in an old file fails on a full disk.

**Test.** `test_a_backlog_that_has_filled_its_disk_drains_with_no_temporary_folder`, in `clients/python/tests/test_outbox_disks.py`, and the two
scripts.

**Cost.** 256 KiB of disk, and more frequent checkpoints. Another program that fills the disk can take the freed room first.
