# Backups and retirement

## Backups

A `tar` of a running post reported changed files in 5 of 25 tries. Another lost a segment to compaction, and that copy passed `check`.

| option | fault |
| --- | --- |
| Have the node pause its commits. | A copy of gigabytes would stop the post for minutes. |
| Hard-link the segments. | The backup's disk is usually another one. |
| Copy whatever is there, as after a crash. | A segment that is read while it is written can have a hole before later entries, which counts as damage. |
| **Open every segment between two readings of `synced`, and copy up to the end that it names.** | A segment that becomes a spare is emptied in place. That is rare, and the backup then fails with a clear word. |

The same sum of lengths lets `check` refuse a copy that lacks a segment. A node still starts on one, as on any damage, since a sensor has nobody to ask.

A backup is a folder, since SQLite can write its copy only to a file, and an archive would then need twice the room. It leaves out the MQTT bridge's record, and a restore
keeps a record that has survived, because only a record that is newer than the disk is of use.

A restore needs a stopped post. It leaves a surviving store alone unless it is told otherwise, since the usual loss is of one folder, and the other then has accepted messages that no backup has.

### The mark of a backup

Release 0.7.0 showed a restored node its age by spoiling the bridge's position, which missed four cases ([the bug](bugs/restored-post-passed-for-current.md)).

| option | fault |
| --- | --- |
| Spoil both positions, in every run. | A post with no bridge has none, and the restore must open another user's store. |
| Write a note into the store. | The backup or the restore must open the store, which may be full or damaged. |
| Act on the mark at the first read. | A watcher, or a device's question, can come first, and a restart in between needs a second note. |
| **A file in the backup, which the node turns into its usual notes as it opens.** | It costs doubt even if nothing was read after the backup. |

A position that fits the backup is no proof that nothing was served. It may be as old, or its reader may have had no prelude.

A task from the backup that meets a device whose last task is from a start that the backup never knew is neither run nor skipped. That start may be an empty disk's after the backup,
or a lost disk's before it. Only a disk that had never been lost, and had few starts, could rule out the second, and a rule for that case alone was not added.

### A swap that can be stopped

A folder may be a mount point, so one rename cannot replace it. The node could finish a stopped swap by itself, but then the daemon and the post would both need that code, and the rights to root's
files. They only refuse such a folder, and the repeated command finishes it.

### Under load

The tester's `load.py` made 54 restores in 18 runs, before the last changes to cancellations. No task ran twice or out of order, and no `expired` was false. It still printed these:

| runs | what | why |
| --- | --- | --- |
| 10 | Readings with 8 or 25 s to live ended `in_doubt`, although they had been delivered. | They ended before anyone settled the restore's doubts. |
| 4 | Alerts from between the backup and the loss of the post's folder were in neither picture, or in only one. | They had been delivered, so they did not come again. |
| 1 | Three tasks from a lost start blocked their devices. | Nobody could place that start. Each had a row, and cancelling them freed the rest. |
| 1 | An order's task ended `expired` at two members, from a post that was not restored. | Not traced. It fits a retry that a newer task has overtaken. |
| 1 | A task with 8 s to live was `finished` and `delivered`, and the application had not run it. | Not traced. It fits the client's result "not started", which the checker does not know. |

## Retirement

Each retired node is a fact of its own, so two posts that retire different nodes while apart do not clash, as they would over one shared group. The fact goes as a rule that
0.6.0 cannot read, which such a post passes on.

Groups keep their retired members, and leave them out when they are used, so an undoing restores them. No task is cancelled, for the same reason.
A node that is heard again does not return by itself, because an operator may retire one that still runs. In return, a retirement by area spares what was heard in the last five minutes.
