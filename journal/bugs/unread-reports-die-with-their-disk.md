# Unread reports died with their disk

**Found by** the audit. The tester of the core, a model, pointed to the long wait.

**How it showed.** Reports had no second copy in three cases. A fourth, a lost keeper, has [its own account](lodged-reports-get-no-new-keeper.md).

**A neighbour with room comes later: fixed.** The wait between tries doubled to 64 minutes, whoever came meanwhile. A neighbour that stays put, and was met since the last try, now gets the reports within a minute.
The test is `reports_that_found_no_room_go_to_a_new_neighbour_within_a_minute` in `crates/lab/tests/promises/lost_reports.rs`. It costs at most one more lodging in 30 s.

**No neighbour has room: no fix exists.** An accepted message must be reported when its lifetime ends, with no path needed. If no other disk will take that report, it is on one.

**The application has never read any: fixed for receipts and tasks.** Reports then grow without end, and neighbours' room does not, so the node must refuse messages or leave reports on one disk.
A 128 kB sensor lost 6,715 of 20,000 receipts. A message that asks for a receipt, as every task does, is now refused once the second copies take 20% of the store, read before or not.
The test is `receipts_that_have_never_been_read_outlive_the_disk_however_many_are_asked_for`. The cost: a program that asks for receipts and never reads them gets `store_full` about ten times sooner.

**Later [fixed](../rationed-second-copies.md): expiry reports for an application that has never read a report, and asks for no receipt.** A trial refused its messages too, and then loses no report.
But a sensor whose program has no use for reports would [stop for good](unread-reports-fill-the-store.md) in a long partition, and every later reading would be lost to protect reports that nobody wants.
`expiries_that_have_never_been_read_outlive_the_disk_however_many_they_are` is expected to fail: 17,001 of 20,000 come back.
