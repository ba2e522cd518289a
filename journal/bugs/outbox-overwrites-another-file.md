# An outbox destroyed a file of another kind

**Found by** a tester of the fixes, a model, on real processes. Given the path of a CSV file, it replaced that with an empty database. Release 0.5.0
raised an error.

**Cause.** The salvage took the file for a database with a bad first page.

**Fix.** A file that has neither SQLite's header nor a whole number of pages is refused.

**Test.** `test_a_file_of_another_kind_is_refused_and_left_alone`, in `clients/python/tests/test_outbox_disks.py`.

**Cost.** None. Another file whose length is a multiple of 4,096 bytes still passes for a damaged one.
