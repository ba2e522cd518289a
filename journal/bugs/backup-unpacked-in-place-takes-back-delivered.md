# A backup that was unpacked over the store took back `delivered`

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Three readings were reported `delivered`, and after the restore `overdue`.
- **Cause.** The backup's shorter segment replaced the one with the reports and tombstones. A later segment kept the log's marks, so the application's position did not show an old disk.
- **Fix.** The store notices when its file `synced` points into a segment that has no last mark, though later segments follow. The source then treats its open messages as it does on an old disk, and warns of none of them.
- **Test.** `a_backup_that_is_unpacked_over_the_store_takes_back_no_final_report`, in `crates/lab/tests/promises/old_sources.rs`. The tester's script stopped showing it when copies moved a page apart, so the test tries ten fillings of the last segment.
- **Cost.** Messages that were open at such a restore get only their final reports, as on any old disk. A restore that leaves `synced` alone was [mended later](missing-segment-goes-unseen.md).
- **What failed.** I first went by the checksum of the notes, but that covers only the inbox's. Noting every final report in `Ended` would not help, since that note is in the same lost stretch. The count of damaged records would withhold warnings after one flipped bit, and at every start.
