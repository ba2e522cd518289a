# Unread reports died with their disk

**Found by** the audit. The tester of the core, a model, pointed to the long wait.

**How it showed.** Reports had no second copy in three cases. A fourth, a lost keeper, has [its own account](bug-lodged-reports-get-no-new-keeper.md).

**A neighbour with room comes later: fixed.** The wait between tries doubled to 64 minutes, whoever came meanwhile. A neighbour that stays put, and was met since the last try, now gets the reports within a minute.
The test is `reports_that_found_no_room_go_to_a_new_neighbour_within_a_minute` in `crates/lab/tests/promises/lost_reports.rs`. It costs at most one more lodging in 30 s.

**No neighbour has room: no fix exists.** An accepted message must be reported when its lifetime ends, with no path needed. If no other disk will take that report, it is on one.

**The application has never read any: open.** Reports then grow without end, and neighbours' room does not. The node must either refuse messages or leave reports on one disk.
`experiments/refuse-for-reports-never-read.patch` refuses. It brings back [the sensor that stops for good](bug-unread-reports-fill-the-store.md) because its program has no use for reports,
and loses every later reading to protect reports that nobody wants. One read of the reports makes a node refuse instead.
`reports_that_have_never_been_read_outlive_the_disk_however_many_they_are` is expected to fail: a 128 kB sensor gets back about 13,000 of 20,000.
