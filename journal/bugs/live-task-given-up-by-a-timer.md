# Timers gave up live tasks

**Found by** a review of the promises against the brief, and shown on real processes by the tester of order, doubt and clocks, a model.

**Showed as** "arm" skipped with most of an hour to live, and "fire" run after it, with no expiry reported. It took a lost disk at either end.

**Cause.** [By design](../tasks-in-doubt.md): 60 s for a task in doubt, 15 s for one that its issuer had lost, and 50 s for an issuer whose reports were unread. Besides, an issuer's
"I cannot vouch for it" was read as "skip it". The checkers excused all of this.

## The fix

| what was wrong | now |
| --- | --- |
| Any no from the issuer skipped the task. | The answer also says which tasks are over, and which starts came later. Only those skip. A 0.3.0 device gets no answer that it would misread. |
| A replaced issuer's task passed one that the device held. | It waits for every open task of another start, unless that start is known to be later. |
| A task that was only in the inbox counted as run. | An earlier one waits for it to be acknowledged, and runs if it expires unread. |
| The wait was silent. | After 10 s the device names what blocks. The issuer keeps that on disk, and shows it in `status` and `trace`. |
| `cancel` refused a task that the issuer knew as over, or had lost unnoticed. | Whatever is named can be cancelled. |
| Questions came every 10 s, and queries every 40 s. | The same question backs off to 640 s. |
| Doubted tasks took urgent room. | One issuer's held-up tasks get a sixteenth of the store at that level. |

## Wrong guesses

- I first named a doubt only if a task waited behind it. That task may have found no room, or still be at its source, so a lone doubt is named too.
- The device was to withdraw its list when it was free. One that restarts forgets having sent it, and the search's operator then cancelled the same task every 20 s. The answer to a cancellation now removes the name.
- Comparing starts two at a time left three replaced issuers waiting for each other. Names are followed through the tasks that the device holds.
- An unbroken disk seemed enough to say that a task it does not hold is over. A restored copy looks unbroken, so the issuer says that only of numbers that its disk has seen.

## Tests

`holdups.rs` replaces `grace.rs`. Tests in `lost_tasks.rs`, `bookings.rs`, `records.rs` and `shuffled_retries.rs` expected a skip where nobody can prove the order. They now demand that just
that task is named, and that cancelling it frees the rest in 30 s. The search, its drills and the audit lost their excuses, and each has an operator who cancels what is named. In the search it leaves alone
what no loss can have touched, and the audit fails a cancellation that should not have been needed.

## Cost

With no record and no operator, later tasks wait for the blocker's whole lifetime, where they waited a minute at most. A wait costs under 20 small messages an hour.
On `chaos`, seed 1, the task p99 went from 375 s to 374 s and the bytes on air from 72.5 MB to 73.0 MB, with other fixes since 0.3.0 included. In the audit, whose operator
waits 15 s, 0 to 4 tasks a run had to be cancelled.

## What is left

A device forgets what a task listed once that task has ended. So if an issuer loses both A and B, and B reaches the device and expires while it waits for A, a new task passes A.
