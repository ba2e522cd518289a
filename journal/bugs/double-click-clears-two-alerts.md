# A double click acknowledged two alerts

- **Found by** the tester of the console, a model.
- **How it showed.** The next row slid under the pointer.
- **Cause.** The guard began only when a row arrived.
- **Fix.** It begins whenever a row moves, and the second click of a double click is ignored.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_a_double_click…`.
- **Cost.** 0.7 s between acknowledgements.
