# The console took an order that was given again for a retry

- **Found by** the tester of the fixes to the connectors and the console, a model.
- **How it showed.** With one member revoked, "open, close, open" sent only the first two.
- **Cause.** The fix in safe-resend-runs-twice.md kept a try in the browser until every member had been accepted.
- **Fix.** Only an unanswered try is stored. One with passing refusals can be completed by the very next Send alone. A repeat of a try that is over a
  minute old says so.
- **Test.** test_console_truth.py, `test_an_order_that_is_given_again…`.
- **Cost.** None.
