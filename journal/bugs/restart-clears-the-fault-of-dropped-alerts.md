# A restart cleared the fault of dropped alerts

- **Found by** the second tester of alarms, a model.
- **How it showed.** A post of 128 MiB dropped 32,000 unpaged alerts and said so. After a restart it said nothing, though nobody had acknowledged any.
- **Cause.** The count was only in memory.
- **Fix.** It is saved with the alerts.
- **Test.** `a_post_that_can_hold_no_more_…` in `alarms/tests.rs`.
- **Cost.** One row, which 0.7.0 passes over.
