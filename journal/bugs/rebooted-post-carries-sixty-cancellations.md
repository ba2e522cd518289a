# A rebooted post handed a truck only 60 of its cancellations

- **Found by** the tester of the record, a model.
- **How it showed.** 40 of 100 cancelled tasks ran.
- **Cause.** One question named 60 spans at most, and only one was out for each flow.
- **Fix.** Its script passes since the fixes in carrier-brings-sixty-reports-a-trip.md and cancels-shut-out-alerts.md. Which of the two mends
  it was not traced.
- **Test.** None of its own.
- **Cost.** See those two.
