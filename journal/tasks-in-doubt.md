# A lost disk holds up tasks for a minute at most

## The problem

At first, later tasks passed one in doubt at once, which broke the promise of order ("arm", then "fire"); letting them pass failed 28 of 3,000
drills. So they were made to wait until the doubt was settled, the issuer cancelled, or the lifetime ended. On real nodes that was a wedge. Nobody
stands beside a remote device, and an issuer that had lost its disk could not cancel what it had forgotten. It hit 9 of 22 runs under load, for up to a day.
The fault search could not see it, because its checker excused any delay behind a lost disk.

## The minute

| option | fault |
| --- | --- |
| Run the task | It may run twice. |
| Wait for an operator | The wedge. |
| Skip it at once | An application with a record of its own gets no say. |
| **Skip it 60 s after the first read that could list it** | A task can be lost with nobody knowing whether it ran. Its issuer is told just that. |

The minute is on disk (`Note::Grace`), since a solar sensor may never be up for 60 s at a time. No existing note would serve: a piece's stamp says
when it came, and not when the application first looked. One list of read times serves all tasks. A listed task that is missing, and may have run,
gets the same minute, counted from its successor's arrival.

The new check, that no loss costs a task more than 60 s, at once failed three old seeds. Tasks in doubt were admitted below the 68% level, with room kept for their
missing predecessors, so a large one was never listed and its minute never began. They now have a task's ordinary room, and none is kept for what may never come.

An issuer's loss needed no new rule at the device. A task that has come back from a mirror is listed in new tasks with a deadline of 15 s. Leaving it out
altogether would have skipped it whenever the two raced.

## Letting go

At first only one answer, to the issuer, said that a task was given up. Its mirrors took that for an ordinary doubt, and an issuer that was down or rolled back
missed it. They kept the task for its lifetime, in 4 of 23 runs on real nodes.

| option | fault |
| --- | --- |
| Call it `expired` in the ledger | The issuer would hear that it never ran. |
| A fourth set in the ledger | A new layout on disk, for what the ledger and the inbox already show. |
| Answer each keeper with a message | Only a direct question would release a copy, and relays could not pass the word on. |
| **One signed number in each notice** | A task waits for those in doubt before it, which end within the same minute. |

Every task in doubt below that number is no longer held by its device, and has no unread entry. The device works it out when it signs, so nothing is stored.
Only the device can sign it, and it stays true, so replaying it does no harm. Keepers with a route ask about tasks at least every 40 s, where it was 640 s.

## Which start came first

There were four ways: the list of open tasks, the last three starts by name, ages with uptime, and a question. Ages did most of the work, and rest on
what relays and two wall clocks say.

| option | fault |
| --- | --- |
| Number the starts | An old disk uses a number again, and can issue tasks before it learns that it is old. |
| Always ask | Three crossings of a partition for each device, after any restart of a post. |
| A note for each device, of the start that last tasked it | Exact while the disk lasts, but no help after a loss, and 4,000 notes. |
| **Names, and else one question** | A round trip when the names run out. |

Starts do not overlap, so any start that a node hears of is earlier than its own. The application's position names the lost one, so even a replaced post
seldom needs the question. Names cost 6 bytes each, and are left out once the device has sent a receipt to this start.

The question is "which of these may still run?". An issuer that has had a task ever since accepting it has listed it in every later one, so nothing can have
passed it unseen. It cannot say so of a task that came back from a mirror or with an old disk: in drill 1001059126 it lost task A, issued B, got A back with a
backup, and vouched for it. It sees an old disk only by its application's position, so the answer waits for that. The answer also says which tasks are still open,
which replaced two more kinds of message (`HeldUp`, `Settled`).

The minute made needless doubt costly. In seed 107106 a task was accepted 17 s after its device's loss, and both ends restarted before they met. It arrived with a guessed age,
which may be of any length, and was skipped. So the question also says how long ago the loss was, the answer says which tasks are surely newer, and the device asks
every 10 s through the minute.

Wrong guess: I tied every answer to the start that had last run a task. Twelve tasks from six starts then took six round trips, one after another. Only an
answer that stands in for a missing name needs that.

## The application's record

| option | fault |
| --- | --- |
| The client lists the doubts and answers each | It must poll, doubt fills the store first, and each task still needs its issuer's word. The verdict is written in every client. |
| Copy the node's ledger into a new record | Exact, but once one old flow is dropped the record is never whole again. |
| **The client presents ranges, the last task of each issuer, and how far back it reaches** | Up to 3 MB in one call. |

How far back is measured in the node's uptime, which each page gives, so no wall clock can stretch it. It begins again whenever the record may have missed an entry.
The file is appended to: a post's is about 200 kB (computed), and can change a hundred times a second.

A record cannot see what happened after it was last in touch. An operator who runs plain `recv` once, and again weeks later on a replaced disk, holds a
record that looks whole. So a reader that gives way unasked claims to lack nothing, unless it was running through the loss.

Rechecks, overtaking and stranded parts stay. An application may keep no record, and its readings are then in doubt for their whole lifetime.

## Cancellations

A cancellation was a note on the issuer's disk, and a question that had no mirror and lived an hour. Mirroring the question is not enough: the mirror then holds both,
and sends the task first, as the more urgent. So a cancellation is signed, and whoever holds one drops what it cancels. That is kept in memory, and read again from the pieces at a start.

`expired` follows the acknowledgement of the `skipped` entry. In drill 1002041293 it did not, both ends went back to disks from before the cancellation, and a task that
was shown expired ran. For the same reason an issuer takes `expired` for an awaited task only from an answer, never from a notice, which may be a lost disk's.

A forgotten task is cancelled by its first piece. No `expired` is reported for it, since the id may be older than the device's ledger.
