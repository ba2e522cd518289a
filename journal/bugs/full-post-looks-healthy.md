# A full post looked healthy

- **Found by** the tester of the console, a model.
- **How it showed.** Its application had read a few messages and stopped, and the page gave no warning.
- **Cause.** The warning needed the application never to have taken anything.
- **Fix.** It comes when nothing was taken for 10 s while messages waited, and another comes when the store is three quarters full.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_a_post_whose_application_has_stopped…`.
- **Cost.** None.
