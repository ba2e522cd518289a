# A bad page in an outbox's log lost or doubled messages silently

**Found by** a tester of the fixes, a model, on real processes. After a crash and one bad page of `outbox.db-wal`, five saved readings were lost, or
five that had been sent were sent again under new ids.

**Cause.** SQLite takes a bad frame for the end of its log, and so undoes every later commit.

**Fix.** Each commit is moved into the file at once, and the log is padded to 160 KiB.

**Test.** `test_a_bad_page_of_the_log_after_a_crash_loses_and_doubles_nothing` and
`test_a_backlog_drains_while_another_program_takes_all_room_that_is_freed`, in `clients/python/tests/test_outbox_disks.py`.

**Cost.** Each commit makes about three syncs, where it made one.

**What failed.** Without the padding the log was too short to hold any room. Beside a program that took every freed byte, 26 of 400 readings left,
where all had before.
