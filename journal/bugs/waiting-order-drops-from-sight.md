# A waiting order could not be reached

- **Found by** the tester of the console, a model.
- **How it showed.** After 26 more, it was in no list.
- **Cause.** Only 20 orders and 50 tasks were shown.
- **Fix.** Every waiting order is listed, and the tasks have *Older*.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_an_old_order_that_waits…`.
- **Cost.** The list counts every order at each refresh.
