# `expired` was said of a delivered message, after a month apart

**Found by** the tester of task order, a model.

**Showed as** `overdue`, then `expired`, for a reading that the application had acknowledged. Its source had been off for 32 days with the receipt outstanding.

**Cause.** A ledger was erased after 31 idle days and left no trace, so the destination took "forgotten" for "never delivered".

**Fix.** Retiring a ledger or a pack moves its source's horizon, the note that already stood for starts that were forgotten for lack of room. What was accepted before the horizon is in doubt.

A guessed age counts as any age against a horizon, which would have put every message in doubt after a blackout with unsettled clocks, at any node older than a month. So against a horizon that is
more than 30 days back, the guess is trusted.

**Test.** `final_reports::what_was_delivered_is_not_reported_expired_after_its_ledger_is_forgotten`.

**Cost.** About 80 bytes for good, for each source and class. A message that was never delivered ends as `in_doubt`, not `expired`, if its source first asks after a month.

**Later.** Old ledgers are now [packed while there is room](delivered-twice-on-a-clock-that-is-behind.md), which gives the exact answer.
