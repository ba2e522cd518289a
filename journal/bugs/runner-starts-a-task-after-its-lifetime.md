# The example runner started a task long after its lifetime

- **Found by** the tester of the clients, a model.
- **How it showed.** The node died just after serving a task of 10 s. The task started 31 s later, after `overdue`.
- **Cause.** The runner waited for its acknowledgement to be answered before it started the program.
- **Fix.** It starts the program and acknowledges beside it. The twin was `follow_inbox`, which yielded a whole page of tasks however long each took.
  It now asks again for a task that has waited over a second in a page.
- **Test.** test_examples.py, `test_the_runner_starts_a_task…` and `test_following_starts_no_task…`.
- **Cost.** One more read for each task that follows a slow one.
