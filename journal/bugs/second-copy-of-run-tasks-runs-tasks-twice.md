# A second copy of a device's program ran every task again

**Found by** the tester of the applications, a model. Started by hand in another folder, it ran 20 of 20 tasks beside the service.

**Cause.** `run_tasks` read with no name, and the node takes all nameless readers for one.

**Fix.** It is named after the path of its file, so the node refuses the second copy. It has a nameless owner resign, as after an upgrade, and also
the name that it last used, as after a move of its folder.

**Tried, and wrong guesses.** A lock for each node, held only while the program runs, would need no resigning. But a copy that starts just after the
other has died with a task in hand would run that task again.

**Test.** `test_a_second_device_program_is_refused_and_one_that_has_moved_goes_on`, in `clients/python/tests/test_second_copies.py`, and the script.

**Cost.** A program that begins afresh in another folder is refused until the old name has resigned. A nameless look at the inbox is refused too.
