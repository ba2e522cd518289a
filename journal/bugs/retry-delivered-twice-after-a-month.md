# A late retry was delivered twice

**Found by** the tester of task order, a model.

**Showed as** the same reading twice. It was retried on day 29 with a lifetime of 7 days, and the path came on day 32.

**Cause.** A ledger was erased after 31 days, as no copy could be alive by then. But a retry begins a new lifetime.

**Fix and cost.** As in [the report after a month apart](expired-after-a-month-apart.md). A retry says how long ago it was booked, so it falls behind the horizon and is held in doubt.

**Test.** `final_reports::a_late_retry_is_not_delivered_again_after_a_month`.
