# TAK showed an old reading as fresh

This was a regression of the fix in [a-running-sensor-is-called-silent.md](a-running-sensor-is-called-silent.md), and was never released.

- **Found by** the tester of the post's fixes, a model.
- **How it showed.** A sensor behind a relay sent readings that were 15 minutes old. Its marker had each under the present time, where 0.7.0 gave the reading's.
- **Cause.** A node's event has the time of its last sign of life, which is now when a reading was sent.
- **Fix.** The remarks give the age of a reading that was dated back by a minute or more.
- **Test.** `cot::tests::a_reading_that_was_dated_back_says_so`.
- **Cost.** None.
