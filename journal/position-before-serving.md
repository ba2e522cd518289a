# Changing the position before serving

## The problem

A disk is copied, a message is served, and the copy is restored before the application stores its next position. The disk and the position are then as if the message had never come, and it was reported `expired`.
Release 0.6.0 [looked at the folder's files](bugs/task-that-ran-is-called-expired-with-no-record.md) for signs of a copy. That missed a disk image, took `chown` or a move for a restore, and left readings out.

## The design

The commit that marks entries as served also revises the log. An owner with no record gets an empty page with the new position, the *prelude*, and gets the entries when it presents that.
A copy from before that commit does not know the position, and one from after it has the mark. `Site::holds_a_copy`, the note that a stop left, and the note `Copied` are gone.

| question | chosen | the other way, and its fault |
| --- | --- | --- |
| May a prelude stand for entries that have yet to come? | No. It covers those of its own commit. | A copy would have the position and the mark, but not the entry, and would call the message expired when it came again too late. |
| Do new entries join a prelude that is under way? | Only within its commit. | Each would need a new revision, so a steady stream would bring nothing but preludes. |
| Must the next read present the new position? | Yes, but the fourth read from one position is served anyway, and that owner gets one prelude for each later page until it stores one. | The first attempt served any read after a prelude, so a lost reply opened the hole again. With no bound, a program that ignores empty pages would spin for ever, and with three for every page, one that sleeps after an empty page would take hours over a backlog. |
| Must that be the read which gets the entries? | No, any read of this start will do. | A program that reads with no position, and presents one only to acknowledge, was never served. Two tests of groups showed that. |
| Does a reader that does not wait get preludes? | Yes, and its prelude covers the whole backlog. | With a prelude for each page, a program that polls until a page is empty would get one page for each poll, and fall ever further behind. |
| Does a read with no position get one? | Only before tasks. | With none, a device's first task would have lost the protection of 0.6.0. With one before readings too, every look with `curl` would begin with empty pages. The manual now has a program begin with `max=0`. |
| Is the mark lowered if the owner does not come back? | No. | A program that reads once in each start, or once an hour, would never be served. |

A tester then found two ways in which an owner that follows the manual was served with no prelude, and its task was called `expired` after a restore:

- The third prelude for one position ended preludes for the whole start, even if the owner then stored it. So two lost replies took the protection away for as long as the node ran.
- A new owner whose read was the first of a start was taken to have the former owner's record. That is still so if the node restarts after the takeover, since the note does not name the owner.
  Erasing the note at a takeover would only move the error, to a renamed program whose record the restored node then does not wait for.

## What it costs

An owner with a record pays nothing. One with none makes two calls for each page, and stores two positions. The node makes no more commits.

A Python program with no record read 6,000 waiting readings from a real node, and synced a position file after each page. The two builds took turns, on a machine that was heavily loaded, so the times are rough:

| entries a page | calls, 0.6.0 and now | seconds, 0.6.0 | seconds, now |
| --- | --- | --- | --- |
| 10 | 600, 1,200 | 4.5, 5.1, 7.4 | 10.1, 12.5, 8.6 |
| 100 | 60, 120 | 1.4, 1.2, 1.1 | 0.6, 2.0, 1.2 |
| 1,000 | 6, 12 | 0.18, 0.23, 0.58 | 0.36, 0.43, 0.43 |

So such a program takes up to twice as long over a backlog. A prelude for the whole backlog would save that, but a crash would then leave all of it marked as served.

A node that dies between a prelude and the next read cannot tell that from a restore which took the page. If the lifetime then ends unread, the message is `in_doubt`.
The case 71223288 showed this, with an application that works for 3 s after every page, even an empty one. The checker now excuses it, for the entries that the disk has marked.

A tester measured that window in `sim`. A device was killed or lost power 1,000 times, each 4 to 16 ms after a task of 5 s was accepted, and stayed off for 8 s. Release 0.6.0 left 36 tasks in doubt, and this design 56.
So the window has grown from about 0.4 to 0.7 ms, and on a real machine it also includes the time that the application takes to store a position.
In 18 other workloads, of 10,000 messages and up to 120 crashes each, the two expired 3,292 and 3,322 messages, and the median waits were within 1 ms in the eight that were compared. One reading ended in doubt with preludes, and none without.

A restore from before a prelude now shows as a lost disk, so live messages from before it are in doubt until they are settled. They used to be served a second time.

## Why no design closes that window

The search of every pair of upsets found the window too. A device crashes with no commit under way, and a freeze then outlasts its task. The search demanded `expired`, and got `in_doubt`.

| crash before step | the disk | the application's position | fails with a freeze before step |
| --- | --- | --- | --- |
| 21 | has the mark | none, since the crash takes the prelude | 21 to 28 |
| 22 | has the mark | the prelude's | 22 to 29 |

At step 22 the application holds the last position that it stores before it gets the task, and has yet to read again. Every design has such a moment, and the node may be idle in it.
Crash then, and the task was never served. Copy the disk then, serve the task and restore the copy, and it may have run. The disk and the position are the same, so both get the same report.
Release 0.6.0 said `expired`, which is false after the restore. `in_doubt` is needless after the crash, but does not invite a second run. Only a record tells the two apart.

These ways out were thought through, and none was built:

| way | fault |
| --- | --- |
| Lower the mark if the owner returns with a position from before the prelude. | It does nothing at step 22, nor at 21, where the owner has no position. A program may also read on from a prelude that it has not stored, so a plain power cut would call a task that ran `expired`. |
| The same, with a second commit that says "served" before the page leaves. | It costs a sync for each page, and that sync joins the window in place of the application's. Step 22 stays. |
| Write the mark only in a second commit. | A copy from between the two commits calls a served task `expired`. |
| List the ended task as in doubt, and let `lacks` make it `expired`. | An application that can say so has a record, and can present it. An outlived doubt must also never end as `expired`. |

The search now excuses a marked entry if the crash falls between a prelude and the next read. Two more casts have an owner with a record, for which it excuses nothing new.

**Tests.** In `restores`: `nor_if_the_application_keeps_no_record`, which has the cases of the former expected failure, and those after it.
