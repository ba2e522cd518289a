# "Accepted" stayed up while the next task was unsent

- **Found by** the tester of the console, a model.
- **How it showed.** With the post paused, the last task's green line stayed for 20 s.
- **Cause.** Nothing cleared it.
- **Fix.** Send shows "Sending…" at once.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_a_send_that_waits…`.
- **Cost.** None.
