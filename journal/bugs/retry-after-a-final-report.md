# A retry was reported afresh, or delivered, after a final report

**Found by** the developers, who had listed it as a limit.

**Showed as** `overdue` or a second final report after a retry, if the source had restarted more than a minute after the first report was read. If the destination had also lost its disk,
a message that was reported `expired` could be delivered.

**Cause.** Outcomes were rebuilt at a start from the reports that were still in the log.

**Fix.** They are now [on disk for a month](final-report-comes-twice.md), so the retry is answered as a repeat with its outcome, and nothing is sent.

**Test.** `final_reports::a_retry_after_a_final_report_and_a_restart_is_neither_sent_nor_reported`.

**What is left.** If the source's own disk is lost too, only the application knows the outcome.
