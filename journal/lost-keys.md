# A retry whose key was lost with the disk

Marks were replaced by [bookings](bookings.md). This is the record of why they were tried.

## The problem

A node syncs a message and dies before it replies. It restarts and sends the message. Then it loses its disk, the
application retries, and there are two messages. The fault search showed this in 4 of 100,000 seeds (47324). I had written
it down as a limit.

## Options

| option | cost | verdict |
| --- | --- | --- |
| Hold recovered messages until the key is retried | none on air | If the reply did arrive, no retry comes. Any timeout leaves the hole: in seed 80901 the application is down for 12 s. |
| The reborn source asks its mirror | a round trip before accepting | A source must accept with no neighbour. |
| The application flags a retry | exact | It is right only for applications that know to. |
| Compare bodies at the destination | none on air | Two readings of "41 C" are two messages. |
| A hash of the key on every message | 4 to 8 bytes on a budget of 24 a reading, of which 22 are spent; a note for each delivery | too dear for readings |
| **A mark on every keyed message but small readings, and on those at either side of a restart** | nothing in a steady backlog | chosen |

Only the last commit before a crash can have had its reply die with the node, and none of it has left, since the reply
goes first. So a start seals those readings again with a mark. A start also marks its first 64 keyed messages in each
flow, because an old disk looks like a restart. The mark covers the first 2 KiB of the body: an application that was
lost with the disk may count its keys from 1 again, and a false match would lose a message silently. For the same reason
a match needs two different epochs, and ages within 55 minutes.

## What the first version missed

Delivering once was the easy half. The retry can also *fail* to arrive, and then `expired` is false. So a possible retry
never expires at its source, and the question about it carries its mark. I thought that enough. A search in which every
case had a crash just after a submit and then a lost disk found a third way, in 3 of 30,000 seeds: a later task lists
the retry, and the device skips it at its deadline. Tasks now list the marks of such predecessors too.

The audit found a duplicate with no disk lost: a busy 128 kB node crowded a key out in 5 s. Keys of the last minute now stay,
and the store's own levels refuse when they fill it.

## Both disks

I first wrote this down as impossible. Let the first try be delivered, and then both nodes lose their disks. Compare a run
in which the crash came just before the sync. Both nodes are in the same state in the two runs, and get the same retry. It
must be delivered in the second, so it is in the first.

The proof forgot the device's application, whose position differs between the runs. The position now carries the mark,
epoch and date of the last keyed task handed over, about 45 characters, and a node that is shown a position from a lost disk
writes that down as a fate. An issuer that waits for each answer before it sends more retries only its last task, so one is
usually enough. Drills 1000030521 and 1000246282 pass.

| other option | fault |
| --- | --- |
| Put every possible retry in doubt after a loss | The application settles by id, and has never seen this one. New tasks would stall behind it. |
| Leave the date out | A key may be used again after an hour, and the second task would be lost silently. With the date, a clock that is ahead only lets the duplicate through. |

Seed 1060998 (at ce5aaa1) did the same to an alert, and the position now carries the last keyed alert as well. That costs
nothing on the air, and about 50 characters in each position. It mends that seed and not the kind: a post that has had
another source's alert since is open as before.

I looked again at putting the retry in doubt, narrowed to messages from a source that has itself lost a disk in the last 55
minutes. Neither end can tell a retry from a new alert then, so the first new alerts after a double loss would wait for an
operator. And it would not help: the application has never seen the retry's id, says that it lacks it, and gets it twice.

### A clock that had already jumped

Drill 1009055824 ran an order twice at ea7907d. The device's wall clock was 19 years ahead from before the order until after
both ends had rolled back. The position took its date from the earlier of the calendar and the wall clock, and the restarted
device read it against the later, so a task of 4 s ago looked 19 years old. That was so from the first version. The stated limit
covered it, but the clock had not moved in between, so the device could know.

| option | verdict |
| --- | --- |
| Read against the earlier | An old disk's calendar stops at the copy, so a key used again hours later would lose its task. |
| Write the later | Once the clock is put right, the task looks new until the true date catches up, with the same loss. |
| **Write both, and count from the later one that has passed** | Chosen. It costs 11 characters for each of the two messages in a position. |

A clock that is ahead by a day and then put right makes the task look new again for 55 minutes, a day later. Two cases still
let a retry in, by reading and not by a seed: a jump forward after the first try, and a jump back between an old disk's copy and
the first try. The second could be closed if the position said which of its dates was the wall clock's.

## A first try that is skipped

The audit (`--seed 207 --rounds 3 --outage-s 130`) saw a first try served as `skipped`, and its retry run 10 ms later. A new task from
the replaced issuer had passed it. The rollback in that run only kept it waiting; the simulator needs none. A fate was noted on
delivery, and when the source described a message, but not when the device gave one up by itself.

| option | verdict |
| --- | --- |
| Hold `skipped` back for 55 minutes, so that a retry can run in its place | The order would run after one that was issued later. |
| Note the fate for this one kind of skip | Three other paths gave up in the same silence. |
| **Every end of a marked message notes its fate, and the first to end decides** | chosen |
| A task describes the marks of all its open predecessors | Up to 1 kB on each task of a long queue. It describes the last four, about 15 bytes each. |

Reading for the other paths found two more faults. A first try that ended in doubt left no fate, or `expired`, so its retry ran
or was called expired though the first may have run. There is now a third fate. And a question about a first try overwrote the
delivery that the position had recalled.

## What cannot be closed

**Both disks, for all messages.** The argument above holds once the position is counted in. Any subset of the last 55
minutes' keyed messages may have been delivered, and each retry must be told apart, so the position would need at least a
bit for each of them. A position of fixed size can cover only a fixed number. It also fails if the application loses its
position with the disk. Seed 6304337 delivers a reading twice in this way.

**Small readings whose reply is lost after the node has sent it.** The node cannot know which those are, so the
destination would need a mark for every reading of the last hour: 480,000 for the fleet. That is possible, and I did not pay for it.
