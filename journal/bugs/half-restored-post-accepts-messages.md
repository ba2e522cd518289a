# A half-restored post accepted messages, and the repeat of the restore replaced them

**Found by:** the second tester of backups, a model.

**How it showed:** `post restore --replace data,post` was killed, and the post was started. At 20 of 38 points it accepted a task, while its log
asked for the restore to be run again. That moved the task into `replaced-...`, and nothing reported it.

**Cause:** The node's store was finished before the post's folder, and the node runs without that folder.

**Fix:** The node's store is the first to be marked as half restored and the last to be finished.

**Test:** The test in `tests/post/test_backups.py` that stops a restore at every write now demands that the node's store is refused whenever either folder is unfinished.

**Cost:** None. A restore that is stopped before it has touched anything still lets the post run, and `--replace` then replaces what it has accepted.
