# A backup under `nohup` was thrown away at logout

**Found by:** the second tester of backups, a model. It came in after 0.7.0, and was in no release.

**How it showed:** `nohup embermesh post backup` ended with "the backup was stopped" when its terminal hung up.

**Cause:** The command caught SIGHUP in order to delete its draft, and that handler replaced the one by which `nohup` ignores the signal.

**Fix:** It no longer catches SIGHUP.

**Test:** `test_a_backup_under_nohup_outlasts_its_terminal` in `tests/post/test_backups.py`.

**Cost:** Without `nohup`, a hang-up leaves a hidden draft until the next backup, as a kill does.
