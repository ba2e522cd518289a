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
