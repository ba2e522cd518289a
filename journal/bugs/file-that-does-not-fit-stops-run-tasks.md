# A file that did not fit stopped `run_tasks` for good

**Found by** a tester of the clients, a model. The program ended with an error at each start, and no later task ran.

**Cause.** It read the inbox strictly in order.

**Fix.** It leaves the file at the node, tries it again every 10 s, and meanwhile runs the tasks behind it. Each is noted in its own file before it starts, and acknowledged by id afterwards.
Tasks that it was served and never started are disclaimed.

**Tests.** `test_tasks_pass_a_file_that_does_not_fit_and_run_once`. The test before it demanded that cancelling the file frees the tasks, and now demands that it frees later files.

**Cost.** Each try downloads as much as fits. Such a task's receipt leaves when it has run, not when it starts. A task behind more than a page of waiting messages is not reached.
