# A backup lacked a layer, failed on a failing disk, or stayed hidden on the stick

**Found by:** the tester of the operator's tools, a model, and the readers of assumptions and of other projects' reports, both models.

**How it showed:** A layer that was replaced during a backup was in it in neither form. One bad page of history, or a read-only card, gave no backup at all. Ctrl-C
left a hidden draft of full size.

**Cause:** Layers and pictures were copied long after the commit that names them. Any failure ended the whole backup. Only a destructor removed the draft.

**Fix:** Those files are opened just before and just after the snapshot. The history is copied by pages, or as plain files where SQLite cannot open it. An unreadable
sector becomes zeros, which a store takes for damage, and a part that cannot be read is left out. The manifest and the command name each such flaw. A signal
deletes the draft, and the next backup deletes any that nobody has locked.

**Test:** `tests/post/test_backups.py`, and the scripts `layer-changed-during-a-backup-is-lost`, `no-backup-of-a-disk-that-went-read-only`,
`backup-fails-for-one-bad-page-of-history` and `interrupted-backup-stays-hidden-on-the-disk`.

**Cost:** The history's copy keeps its free pages, so it can be larger. A backup with a flaw exists although the command exits with 1.
