# One alert hid another from the same sensor

- **Found by** the tester of the console, a model.
- **How it showed.** "FIRE" and then "battery low" showed as one row, and one click cleared both.
- **Cause.** The banner had a row for each node, and acknowledged through a number.
- **Fix.** It has a row for each alert, and acknowledges by `numbers`. Alerts share a row only if they have the same node, words and place. Nodes take
  turns for the 200 rows, and *Acknowledge all* clears only those shown.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_each_alert_stays_up_whole…`. The flood test in test_console.py used to
  demand the fault, and now demands 60 rows.
- **Cost.** A noisy sensor takes more clicks.
