# A paused application started a task after its lifetime

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** The example runner was paused for 30 s while idle. A task of 10 s came, its issuer heard `overdue`, and 20 s later it started.
- **Cause.** The page waited in the socket, and the clients timed it only from when they read it.
- **Fix.** Both clients ask again if the whole call took as long as any task of the page had left. The node then gives it as skipped.
- **Test.** `test_a_task_that_ends_while_its_page_waits…` in `clients/python/tests/test_following.py`, and `a_page_is_asked_for_again…` in
  `crates/client/tests/silence.rs`.
- **Cost.** One more read for a task that has less time left than the poll had waited.
- **Left.** A pause between the client's check and the application's first step. Nothing outside the application can close that.
