# A copy of a device's folder shut out the running program

**Found by** a tester of the fixes, a model, on real processes. The service ended with `not_owner`, and was still refused after the copy had stopped.

**Cause.** A copied folder looked like one that had been moved.

**Fix.** `PATH.reader` has the former path, and that name is ousted only if no other program has locked the file there.

**Test.** `test_a_copy_of_a_running_programs_folder_is_refused`, in `clients/python/tests/test_second_copies.py`.

**Cost.** None. A copy that first starts while the original is stopped still counts as a move.
