# A task that ran was called expired, if its application kept no record

**Found by** a model that reviewed the manual's limits. [We had thought it unavoidable.](../served-across-a-restore.md#options-for-n3)

**Mended in 0.7.0** by [an empty page before new entries](../position-before-serving.md). This note tells of the attempts in 0.6.0. That fix was first built then, and taken back. A waiting read of 0.5.0 returns with its task, and programs rely on that: seven tests and a tester's
script broke. The search of every schedule with two faults also found a needless `in_doubt`, when the application froze.

**How it showed.** A device's disk is copied, a task starts, and the copy is restored before the application stores its next position. The disk and the position are as if the task had never come.

**Cause.** A position shows nothing of the page that follows it.

| option | verdict |
| --- | --- |
| Say `in_doubt` of every task that is older than the start, unless a record has come | Built, as `experiments/every-restart-may-be-a-restore.patch`. It mends the image too, but any reboot costs the expiry reports of tasks that never came near the device. Of 117 tests that were run, 11 failed. |
| Tell a neighbour before serving | Not built. A device that is alone could run nothing. |
| Go by the tag that is kept outside the data folder | Chosen, though an image of the whole card brings the old tag back too. |
| Change the position before the task is served | Built, and taken back. |

**The fix that was tried.** The commit that marks a task as served also revises the log. An owner with no record first gets an empty page, the *prelude*, with the new position. It stores that, as it does after any page, and its next read gets the task. Any copy of the disk then either has the mark, or does not know the position. A plain restart costs no expiry.

The read after a prelude gets only what the prelude held back, or a stream of tasks would bring nothing but preludes. It gets that whatever its position is, so a program that ignores empty pages is served too.

`recv` took any empty page for the end of its wait. The tester of the clients, a model, found that with entries that another post had delivered (`recv-finds-nothing-though-an-alert-waits`). It now reads on if the position has moved.

**Tests.** `restores::nor_if_the_application_keeps_no_record`, and `an_empty_page_with_a_new_position_is_not_the_end`.

**Wrong guesses.** A prelude at first counted as serving its tasks. The search of every schedule then froze the application just after one, and got a needless `in_doubt`. Now only the mark on disk moves.
At first any position that was behind got a prelude, also when the page's tasks had had theirs. Two tests of restores showed the needless page.

**Cost.** One more local call, and one more saved position, for each page of tasks. A program that reads once and expects its task must read again, as three tests and the application of `restores` now do. The clients and connectors keep a record, and so get no preludes once they have presented it.

**What is left.** A reader that does not wait gets no prelude, since it may not read again for long. One with no position would gain nothing. Both still need a record.

## A copy shows in its tag

We had thought that the evidence outside the folder must be written for each task. But a copy of the tag is another file. It has another name, or is not the one that is linked beside the record,
or has changed since the record was written. So a start can tell that its folder was copied into place, at no cost while it runs (`Site::holds_a_copy`).

The node notes that moment. If the owner has no record, a task that may be older and that ends unserved is then `in_doubt`. Live tasks run as before (`inbox/clerk/copied.rs`).

**Tests.** `restores::nor_if_the_application_keeps_no_record`, two more beside it, and the script of this name, which gets `expired` without the fix.
With every simulated restore shown as a copy, 1,500 fresh seeds passed.

**Cost.** A folder that was only moved to another card, or given a new owner, looks the same. An application with no record then gets `in_doubt` for older tasks that expire.

**What is left.** An image or a snapshot leaves every file as it was, and so does a restore in place that skips the unchanged tag. `nor_if_the_copy_is_then_an_image_of_the_whole_disk` is expected to fail.
A kill between the new tag and the start's first commit loses the evidence. Only tasks are treated so, and a reading that was served and never acknowledged can still be called expired.

## A stop notes its last commit

The tag's time of change could not tell `chown -R` from a restore, which was a regression since 0.5.0: a task that was never served ended `in_doubt`. And it missed a restore that skips the tag.

| option | verdict |
| --- | --- |
| Record the tag's owner and mode, and excuse a change of those. | Not built. A restore is often followed by `chown`, and would then give a false `expired`. |
| Give the tag blocks beyond its end, which a rewrite would free. | Not built. A program that writes without truncating would pass. |
| **At a stop, note outside the folder how far the log had got** (`store/src/disk/stop.rs`). | Chosen. It asks whether the last commit is there, and not what was done to the files. |

The note could be restored with the folder, so it names its own time of birth, which no copy keeps and `chown` leaves. It costs one small unsynced write at a stop.

**Tests.** The scripts `chown-leaves-a-task-in-doubt` and `task-that-ran-is-called-expired-with-no-record` with `HOW=rsync`, both of which fail on 60e85672, and `after_a_stop_a_copy_is_told_by_its_last_commit_whatever_its_tag_shows`.

**A new machine.** The tester of the operator's tools, a model, restored a backup where there was no record of the store, and got `expired`. No record had meant no copy. A folder with a tag and no record now counts as one
(`restore-on-a-new-machine-calls-a-run-task-expired`). A node that cannot write its record therefore takes every start for a restore, and so does one whose folder was moved to another path.
A later tester, a model, showed both (`plain-restart-leaves-a-task-in-doubt`, expected to fail). We kept the fix, since a needless `in_doubt` is true and the `expired` was false. To excuse a node that has no record would bring the false report back there.

**Why the rest stays.** After a crash there is no note. Take one run in which nothing is served and the folder gets `chown -R`, and another in which a task is served, `rsync --inplace` puts the earlier state back, and the folder gets `chown -R`.
The bytes, the inodes and the position are the same, so the answer that is true of both is `in_doubt` (the script with `HOW=kill`). Only a write outside the folder for each page of tasks could part them.
An image of the whole machine takes that back too. It leaves only the application and the neighbours as witnesses, and the first table has what each of those costs.
