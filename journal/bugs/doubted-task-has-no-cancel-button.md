# The console could not cancel a task in doubt

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** The row behind it said that it waited for that task to be cancelled.
- **Cause.** Only tasks that were on their way had the button.
- **Fix.** One in doubt has it too.
- **Test.** In `clients/python/tests/test_console_truth.py`: `test_a_task_in_doubt_can_be_cancelled`.
- **Cost.** None.
