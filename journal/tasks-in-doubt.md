# Later tasks wait for one in doubt

## The problem

After a device lost its disk, later tasks passed those in doubt, and a passed task was skipped within its lifetime. The
brief allows a skip only after an expiry. Our checker excused every gap at such a device, and seed 83788 showed only because
its doubt fell outside the excuse.

## The choice

Passing keeps a replaced device working with no operator. Waiting keeps the promise. "Arm" followed by "fire" decides it:
the device waits, as for a missing task, until the doubt is settled, the issuer cancels, or the lifetime ends. The price is
that an unattended device runs nothing from that issuer until then. The checkers now demand the wait; letting a task pass
fails 28 of 3,000 drills.

## What followed from it

- A task that the application lacks goes through the ordinary ordering code, which removed a second copy of that logic.
  That it is lacked is kept only in memory: after a restart it is listed again, which is safe.
- A task in doubt can list a predecessor whose receipt has since reached the issuer. Nobody would ever send that again, so
  the issuer says so when it hears of the doubt.
- I first passed a lapsed task in doubt without a `skipped` entry, since it may have run. The design wants the application
  told before any task is passed (seed 30272). The issuer still hears only `in_doubt`.
- A cancelled task was reported `expired`, came back in doubt after a rollback, and ran, because the application truthfully
  said that it lacked it (drill 1000033908). Asking the issuer before each release would strand what a burnt source sent.
  Every cancelled message now gets a `skipped` entry, and the application leaves those ids out.

## The issuer vouches

In drill 1000080310 an issuer lost its disk, a new task ran, the device lost its disk, and a copy of an old task arrived in
doubt. The application truthfully lacked it, and it ran after the new one. A cancelled task could run in the same way if the
device lost its disk before the `skipped` entry was read.

| option | fault |
| --- | --- |
| Carry the issuer's last epoch in the application's position | Epochs are random, so it shows that two differ and not which came first. |
| Let the application decide | Ids do not show order either. |
| Skip at once whatever the issuer has lost | It may be skipped within its lifetime with nothing to pass it. |
| Let an issuer that has sent nothing since its loss allow the task | It may have lost two disks, with a task between them. |
| **Run a task from doubt only if its issuer still has it open** | It takes a round trip, and a task that both ends have lost never runs. |

An issuer that still has the task listed it in every later one, so none can have passed it unknown to the application. The
device asks as soon as the task is in doubt, so the answer is usually there before the application's. The answer names the
start that asked, since one given to a lost disk proves nothing. Only tasks are asked about: readings from a burnt source
must not be stranded, and have no order to keep.

A task that the issuer has lost holds nothing up. My first draft let it wait like any other, which would have stalled its own
retry, and every new task once a copy had returned to the issuer and was listed. I also took a newer task from the same start as
proof enough, which saved the round trip but let a cancelled task run.

## An issuer on an old disk cannot vouch

"An issuer that still has the task listed it in every later one" is false if it lost the task and got it back. In drill
1001059126 (at ce5aaa1) the issuer went back to a disk from before task A, issued B, and went back again to a disk that had A.
B ran, the device was rolled back, the issuer vouched for A, and A ran. An operator gets the same by starting a post on an
empty disk and restoring its backup later.

| option | fault |
| --- | --- |
| The device compares A with the date of the last task in its position | Clocks would decide order, and it covers one issuer and keyed tasks only. |
| The issuer disowns a task only if some other start has served its application since | It saves the task after a single rollback, for a second stored list. Both ends must have lost disks for that to matter. |
| **The issuer vouches for nothing on a disk that it has found to be old** | The task is skipped, like one that both ends have lost. |

The issuer already noted such starts, to withhold `overdue`. Two more things were needed. The question can come before the
application has shown its position, so the answer waits for that, unless nothing has ever read the reports. And a start that
had no report to give left the application's position as it was for a whole long poll, so the first read after a restart
is now answered at once. It still fails if the application keeps no position, or is restored with the disk.

## The wait for the issuer's question

A task lists its predecessors with coarse ages, so a replaced device waited 120 s past the end of a missing one for the
issuer's exact question, which can spare it from doubt. An issuer that has lost its disk never asks, and the audit saw tasks run
88.5 s after the path was whole, against 90. The wait only ever helped on a path that appeared within it. It is now 20 s: on a
standing path the question is sent after 2 s, and the promise is 30.

## A cancellation that nobody has read

In drill 1002041293 a cancelled order was shown expired while the device's application was down. Both ends then went back to disks
from before the cancellation, and the order ran. I had taken this for a limit: the device's disk and its application's position
are exactly as if nothing had happened. That is true, and it means that the report came too soon. The issuer's rollback is not
even needed, if the device's old disk holds the task.

| option | fault |
| --- | --- |
| An issuer on an old disk drops its tasks | It drops live ones too, and a mirror or the device's own disk has a copy. |
| Neighbours remember the device's notices | There may be none, and the device would wait for them after every restart. |
| The device asks the issuer after every restart | No task would run out of contact. |
| Leave unread cancellations out of notices too | Relays would offer the message for as long as the application is down. |
| The question waits at the device until the entry is read | It holds up every other expiry report in the flow. |
| **Within its lifetime, `expired` is told only once `skipped` is acknowledged** | The confirmation waits while the application is down, as a receipt does. |

The position is then past the entry, so every disk from before it shows as old, and the rules for doubt take over. Notices still say
`expired` at once, which clears the copies. The source believes that only after the lifetime, and before it asks. That also covers a
source that has forgotten its own cancellation. An answer can now leave messages open, so the source asks again at once only if
what it awaits has changed.

That alone broke seed 8527239: a task that was issued while the clock was a guess passed its predecessor in doubt just before the question
came. The question now [clears such a doubt](needless-doubt.md), so the outcome no longer depends on which comes first.
