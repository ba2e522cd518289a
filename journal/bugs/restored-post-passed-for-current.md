# A restored post ran an old task after a newer one, warned after `delivered`, and called a published alert expired

**Found by:** the tester of the operator's tools, a model.

**How it showed:** After `post restore`, "fly north" from the backup ran after "land", which the post had sent from an empty disk. A plain
`overdue` followed `delivered`. If the two folders came back in two runs, an alert that a consumer had was reported `expired`.

**Cause:** A node learnt that its disk was old only from a reader's position. The restore spoilt the bridge's position in the inbox, and only if one run
filled both folders. It left the position in the reports alone, and did nothing at a post with no bridge.

**Fix:** Each folder of a backup has the file `from-backup`, and a restore adds it to a backup of 0.7.0. A node that finds it does at once what a lost disk's
positions would have it do, in both logs, and disowns the inbox's positions. It deletes the file after that commit. A post whose own folder shows a task to be
cancelled cancels it again, and the node withholds earlier starts' tasks for 20 s, in which that or a neighbour's copy of a cancellation can come. See [Backups and retirement](../backups-and-retirement.md#the-mark-of-a-backup).

**Test:** `crates/node/src/tests/backups.rs`, `tests/post/test_backups.py`, and the scripts `restored-post-runs-an-old-task-after-a-newer`,
`restored-bridge-warns-after-delivered` and `killed-restore-calls-a-published-alert-expired`. The first demanded a skip that no node could justify, so its copy in
`tests/bugs/scripts` also takes a wait that is named and that a cancellation ends.

**Cost:** Every restore of the node's store now leaves earlier messages in doubt until a record settles them, even if nothing was read after the backup.
Its older tasks leave 20 s later. Release 0.7.0 ignores the mark.
