# The end of a long alert could not be read

- **Found by** the tester of the console, a model.
- **How it showed.** An alert of 470 bytes that ended "FIRE at the east gate" showed only 400.
- **Cause.** The post kept an excerpt of every body.
- **Fix.** It keeps an alert whole.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_each_alert_stays_up_whole…`.
- **Cost.** Up to 2 KiB for each of 10,000 alerts.
