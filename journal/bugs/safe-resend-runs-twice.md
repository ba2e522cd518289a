# A resend that the console called safe ran twice

- **Found by** the tester of the console, a model.
- **How it showed.** After a lost reply, and then another task or a reload, the resend had a new id.
- **Cause.** The page held one unconfirmed try, in memory.
- **Fix.** Each is kept in the browser's storage, by its recipients and text, until it is known to be accepted.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_a_resend_is_safe…`.
- **Cost.** The text of an unconfirmed task stays in the browser.
