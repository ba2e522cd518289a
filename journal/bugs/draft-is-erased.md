# A reply erased the next task as it was typed

- **Found by** the tester of the console, a model.
- **How it showed.** Text typed while a Send waited was wiped.
- **Cause.** The field was cleared whatever it held.
- **Fix.** It is cleared only if it still holds the task that was sent. A task of only spaces is refused.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_a_send_that_waits…`.
- **Cost.** None.
