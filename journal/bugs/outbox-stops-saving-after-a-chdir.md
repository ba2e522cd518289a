# An outbox stopped saving when its program changed folder

**Found by** a tester of the fixes, a model, on real processes. In a working directory that takes no files, `send` saved nothing. Release 0.5.0 did.

**Cause.** Each save opened the ballast file by a relative path.

**Fix.** The outbox makes its path absolute.

**Test.** `test_it_saves_after_the_program_has_gone_to_a_folder_that_takes_no_files`, in `clients/python/tests/test_outbox_disks.py`.

**Cost.** None.
