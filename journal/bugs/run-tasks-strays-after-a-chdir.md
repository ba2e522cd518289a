# `run_tasks` kept its files elsewhere after a task changed the working directory

**Found by** the tester of the clients, a model. A file was reported delivered, and lay in a scratch folder.

**Cause.** The paths of the record and of the received files stayed relative.

**Fix.** Both are made absolute at the start.

**Test.** `test_files_are_saved_beside_the_programs_own_though_a_task_has_changed_the_folder`. **Cost.** None.
