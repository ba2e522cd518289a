# A segment that was gone, or had come back from a backup, went unseen

- **Found by** the store's author, who wrote it down as a limit, and the tester of the operator's tools, a model.
- **How it showed.** With an older segment deleted, as a file system check may do, the store opened with no damage counted. With a backup of the
  segments alone unpacked over it, a source reported `overdue` after `delivered`.
- **Cause.** Nothing said which segments the log should have. Their numbers have gaps, since compaction retires them in any order.
- **Fix.** The file `synced` now also has the length of all segments. If the log ends where that file says and has another length, the store counts
  damage and says that it was overlaid. The node then checks its notes, fetches what it lost, and takes back no report.
- **Test.** `an_older_segment_that_goes_shrinks_or_comes_back_is_noticed` in the store's tests, and `nor_does_a_backup_of_the_segments_alone` in
  `crates/lab/tests/promises/old_sources.rs`.
- **Cost.** Eight bytes. Messages that are open then get only their final reports, as on any old disk.

`synced` is not synced, so after a power cut it may name an earlier commit, and then proves nothing. My first test brought a segment back too soon:
the tombstone that had retired it was still in the log, and recovery rightly deleted it again.
