# The last known losses and wrong answers of 0.5.0

Each was either a test that was expected to fail, a listed seed or a finding of an audit.

## Mended

### A restored post sent a held task again

A post whose folder and disk are both restored is the same as one that has restarted, so no rule at the post can help.

| option | verdict |
| --- | --- |
| Give up held tasks at every restart. | A power cut would end a rollout of days. |
| After a restart, ask each member which task it last had. | It costs a round trip, and misses a first task that is still on a carrier. |
| Derive the task's id from the file's. | An id is also a place in the issuer's order, and other tasks must pass a held one. |
| **The task names the digest of its key, and the device remembers that for the task's lifetime.** | It adds about 13 bytes to a held task, and one note at the device. |

The device skips the second task *in doubt*. `expired` would be true of that message, but the console would then say that the order had not run there.

### A message for any post stayed in doubt at one post

A post that holds one in doubt now counts as stalled, and passes it on as it would an unread one. No new rule was needed at relays, since one with a route already disbelieves a doubt.
It costs a detour for other messages until the doubts have gone.

I expected that to mend seeds 8000050851 and 8500002270. It mended the first one's shrunk case, which had a post that was never wiped. In both seeds as they stand, every post was wiped. See below.

### A cancelled task ended in doubt with no disk lost

The outside audit found this once, on seed 50001. I first suspected a race between the cancellation and the mark of what has been served, but that mark is exact.
The record showed a task of 8.2 s at a Python client that was in a long poll. A client reads a page again if it may have lain in the socket for longer than its task has to live, and it counted the poll itself as such time.
So the node served the task, the client dropped that page, and the cancellation came before the second read. A test with that timing fails every time. A page now says how long its read waited.
Having the client disclaim the task would have been wrong, since an earlier run of the program may have started it.

### A quarantined group's file was shown as its key

The quarantine now lists the file's length, keeps an object that is whole, and reads the file from it. Any other is listed as not whole.
To go on spreading it, nodes would have to honour revoked charters. A captor could then fill every node's 256 places for charters, and its air, after it was revoked.

### A supplier that sent nothing kept a group's file from others

Silence cannot prove anything, since a supplier may be short of air. So after a wait the way through it only counts as dearer, and each further wait is twice as long.
Shunning it, as a forger is shunned, would have cut off a node whose only supplier is slow. The node first withdraws its own offer for a moment, or it would take its own customer for its next supplier.

### Another post's ages were too young, without "at least"

An answer now says before which moment its sender is unsure, and the receiver takes that doubt on. The ages are still not corrected once the time off is known, but they are no longer wrong.

## No design can avoid these

| case | the histories that look the same |
| --- | --- |
| A retry for any post is in doubt at every post (seeds 8000050851 and 8500002270). | Its source has lost the disk that booked it, so nothing can time its first try. In one history that try was delivered at this post before its wipe, and the source's clock has been set since. In the other it never left. The disks and the booking are the same in both, for each post in turn. To deliver it could give one post the same id twice, so each keeps and lists it. |
| A post that nobody has heard of delivers a message that is reported `expired`. | The source and the old posts see what they would if the new post did not exist, and must then say `expired`. The new post sees what it would if they had all burnt, and must then deliver. Only dropping one of those two promises avoids it. |
| A post that is restored whole calls a held task `expired`, though it ran. | If the task is cancelled or runs out before the file's receipt comes again, the post has sent nothing and has heard nothing. It sees what it would after a restart. |
| A captured mirror keeps nothing, and its source burns (`black_holes.rs`). | It can store the message and answer every challenge until the source has burnt. |
| A task is withheld after a first start on a clock that was behind (`first_meetings.rs`, seed 150041679). | [The proof](bugs/clock-set-while-off-ages-a-first-start.md) stands. |
| A peer's task ends early at a gateway (`keeping.rs`). | [The proof](bugs/gateway-task-ends-early-on-wrong-clocks.md) stands for a gateway that has only dates to go by. A neighbour that stayed up could tell, and the gateway does not ask one. |

## Not losses

- **Our audit, seed 4108.** The application dropped a page unread, the disk was then copied and restored, and the application's record said that it lacked those readings. So `expired` was true.
  The checker excused that only if the copy was from before the page. It now also excuses it after the application's word, and the same record passes.
- **Seed 5000000311** now fails only because a device's control messages are still owed at the end, at a duty cycle of 1%. No message of an application is missing.
- **Seed 7500002410** passed before any of this, so it is now a plain test.

## Left

Two forgeries of one file can still leave no version in the quarantine that is the real one. Pieces carry nothing that binds them to each other, so the quarantine would have to note who brought each piece, also when it already has it.

## What a second reader broke

| found | cause | outcome |
| --- | --- | --- |
| A wiped post offered 100 readings in doubt to its relay at every round trip, and none reached the healthy post beyond. With 50 they all did. | Announcing a doubt made the post forget what it had passed on. Each new offer began a new round at the relay, which then dropped the other post's answer. The first test counted pieces, and not offers. | The post remembers. |
| A missing segment went unnoticed if the power failed during the next start's first commit. | That commit replaced the `synced` note, which is the only sign, before it was durable itself. | The first commit after an overlay syncs the log. |
| A check of a data folder missed the last commit after a power cut. | It ignored what the note wrote beyond the end of the segment. | It counts that too. |
| An alert that had waited in an `Outbox` looked new. | A node could not be told an age. | See below. |
| A second task on an errand ends `expired` if it is cancelled before it arrives. | A cancellation names no errand. | Open. It widens the limit for a restored post, and has a test. |
| A restart between two reads of a lost disk's position takes the record's coverage. | Only memory knows that nothing has been acknowledged since. | [Mended later](bugs/restart-between-two-reads-leaves-a-doubt.md). |

The age could have gone into the message's stamp. But a wiped post would then doubt an alert that no lost disk can have had, and a wrong clock in the application could expire one.
So it travels in an even extension, only if it is a second or more, and is added to the age and the lifetime that a reader is shown. A carrier's view of an alert trusts it as it trusts the rest of the age, since the alert's signature covers neither.

Torn notes, failed syncs followed by power cuts, and an errand whose first task was still unread broke nothing.

Ending the loop of offers has a cost. The loop also fetched a receipt that had gone another way, and the post now learns of that only at its repeat after 300 s. Seed 8000071129 passed before, and now has that repeat in its last minute.

## Those that 0.7.0 took up last

| case | outcome |
| --- | --- |
| A served message was `expired` after a takeover, a restart and a restore. | Mended by deleting a guess: that a reader with a position has the record which an earlier start was shown. Such a reader now gets one empty page in each start. Naming the owner in the note would have missed two programs with one name. |
| A revoked node's backlog counted as forged. | Mended. A true seal under revoked keys has its own counter. |
| A source encrypted for a revoked node's keys. | Mended for secret alerts and results to a post, which are now signed and encrypted by number like readings. A source with no identity keys refuses a revoked device's messages. |
| A bad page of the annex voided all of it. | Mended. Each line has four bytes of checksum. An annex whose lines are all sound, but whose sum is wrong, is still taken for another commit's. |
| A leaf held back a task that was issued while it was off, soon after an erasure. | Mended where its parent stayed up. The parent's monotonic clock had timed the gap, but the leaf's own clock, which stood still, counted as disputing it. A lying parent gains nothing: it moves the date as far as the erasure's age, and could already give any age. The first guess, to have the issuer vouch by a meeting, fails because the issuer keeps only a neighbour's latest run. |

These are limits:

| case | the histories that look the same |
| --- | --- |
| The same leaf, whose parent has lost its disk too (seed 20000101159). | The leaf was erased at 96 s, ran for 60 s and was off for 100 s. Or it ran the task at 180 s, was erased at 196 s, ran for 60 s and was reset, while the post's clock was set forward. Its flash is the same, and nobody is left who timed the gap. |
| `blocking_tasks` names a task that is only slow. | The task arrives in a second, or its only path never comes back. Device and issuer see the same until then, and to say nothing would make the second a silent wait. |
| A source has only revoked keys for a post, or for any post. | The announcement comes in a second, or a captor has the keys. No key that the source has tells the successor from the captor. It can refuse a fire's readings, keep them with no useful second copy, or encrypt for the old key. |
| Damage takes a message, its outline and its line in the summary. | Nothing is left that has its id. |

These are left, and a design could avoid them:

- **Bad pages in a row take an unread report.** Listing reports in the summary would cost 64 bytes for each one that joins no series, in just the stores that are too small or full to space their twins.
- **A peer that sends no fragment past a refused one.** To acknowledge it after some repeats would put it on one disk in silence. The mend is to give fragments a second disk in the mesh, which is a new kind of custody.
- **Carriers in a swarm show delivered readings as owed.** That is true of the carrier, which has yet to hear the receipt. It is a delay of notices, and has no test.
