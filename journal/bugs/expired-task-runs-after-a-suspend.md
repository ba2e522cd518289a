# A task ran after its lifetime, because the machine had been suspended

**Found by** the tester of libraries and system calls, a model. The second task of a page ran 13 s late.

**Cause.** The clients timed a page by the monotonic clock, which stands still in a suspend.

**Fix.** Both clients use the time since boot. `run_tasks` had a twin: it synced twice after its last look at the time. It now looks again just before
it starts the task, and otherwise reports the failure `not started`.

**Test.** The script `libraries/expired-task-runs-after-a-suspend`, and `test_a_task_does_not_start_if_noting_it_has_outlasted_it`. The Rust client's
change has no test of a suspend.

**Cost.** None.
