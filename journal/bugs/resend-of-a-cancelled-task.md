# The console said "Accepted" of a resend that sent nothing

- **Found by** the tester of the console, a model.
- **How it showed.** A task whose reply was lost was cancelled, and then sent again.
- **Cause.** The page ignored `repeat` and `cancelled`.
- **Fix.** A repeat is called one. If it has ended, the page says so and keeps the text, and the next Send is a new task.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_a_resend_is_safe…`.
- **Cost.** One more call for a repeat.

The first fix read the repeat's `outcome`, which a cancelled task does not have yet. It now asks for the trace.
