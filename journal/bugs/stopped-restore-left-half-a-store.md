# A restore left half a store, or a post that could not start

**Found by:** the tester of the operator's tools, a model.

**How it showed:** A restore that was killed and repeated kept one segment of the store, and said that it had succeeded. A refused one left a store in
`data/restoring`, which kept the post down. Root could not restore a post with a bridge. A write-protected backup gave files that the node could not open.

**Cause:** The swap moved files one by one, with no sign that it had begun. Only the stage that failed was removed. The restore opened the staged store after it
had given that to the node's user, and `fs::copy` carried modes along.

**Fix:** `backup/swap.rs` keeps its progress in the names of three folders. The post refuses a folder that is half swapped, and a repeat finishes it. The restore opens
no store, and copies only the bytes of the files that the manifest lists. It gives a new card to the node's user, and refuses a card that is not mounted, and a
mount point within a folder, before it changes anything.

**Test:** `tests/post/test_backups.py` kills a restore at each of its writes, and fails each, onto lost folders and over old ones. It stops the repeat too.

**Cost:** After a kill within the swap, the post waits until the command is given again.
