# A task ended in doubt although the record was whole

**Found by** the tester of the clients' record, a model.

**Showed as** `in_doubt` for both a task that had run and one that was cancelled.

**Cause.** The same as [question-beats-the-record](question-beats-the-record.md).

**Fix.** The same.

**Test.** `positions::a_question_waits_for_the_record_that_the_first_page_asks_for`.

**Cost.** None of its own.
