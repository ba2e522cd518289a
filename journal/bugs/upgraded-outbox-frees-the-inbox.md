# An upgraded outbox took the inbox from a device's program

**Found by** a tester of the fixes, a model, on real processes. After the upgrade a plain `recv` consumed a task, which was reported `delivered` and
never reached the program. With the client of 0.5.0, `recv` only watched.

**Cause.** The outbox had the nameless owner of the reports resign. That frees the inbox too.

**Fix.** It takes over only the log that it reads.

**Test.** `test_an_upgraded_outbox_leaves_the_inbox_to_its_nameless_owner`, in `clients/python/tests/test_second_copies.py`.

**Cost.** None.
