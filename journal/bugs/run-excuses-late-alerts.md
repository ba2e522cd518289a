# Late alerts were excused as readings over capacity

- **Found by** the tester of the links, a model.
- **How it showed.** In a `capacity_bound` scenario, 18 late alerts were counted as excused readings.
- **Cause.** Alerts shared the readings' finding, and the last late message set its one flag for all.
- **Fix.** Findings are counted apart by that flag, and alerts have their own words. A task that is never accepted or gets no expiry report is no
  longer excused by capacity. A task's receipt is now held to the 30 s, where only a missing one was caught.
- **Test.** `a_late_reading_does_not_excuse_a_late_alert` and `a_late_receipt_is_caught` in crates/lab/tests/promises/checker.rs.
- **Cost.** None. 600 seeds of the search passed before and after.
