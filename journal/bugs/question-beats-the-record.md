# A source's question was answered before the record could come

**Found by** the tester of order, doubt and clocks, a model.

**Showed as** `skipped` and a final `in_doubt` for a task that had run, although the application presented its record at once.

**Cause.** A question waited only for the first read, and that read is how an application learns that its record is wanted.

**Fix.** After a loss, a question waits in each start until the record has come, or the owner has read on without one. That is a read with a position from this start, or else a third read, since a second may repeat one whose reply was lost. Passing a missing predecessor had the same fault, and waits too.

Two tests had an application read once after a loss and then stop. They now read twice, and demand the same outcomes.

**Test.** `positions::a_question_waits_for_the_record_that_the_first_page_asks_for`.

**Cost.** One or two more quick reads in each start of a node that has ever lost a disk.
