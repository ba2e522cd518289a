# The application's record claimed a task that never ran

- **Found by** the tester of the clients, a model.
- **How it showed.** The example runner died between saving its record and storing its position, and its node lost its disk. The task never ran, and
  its issuer heard `delivered`.
- **Cause.** The record is saved first. It accepted the older position on restart, but kept the ids that only the newer one passes.
- **Fix.** The ids of the last save are kept apart, in both clients. They count once the newer position is presented, and are dropped if another is.
  That is what a node with its disk does too: it serves again what is asked for again.
- **Test.** crates/client/tests/recorder.rs, `a_record_that_began_with_the_first_entry…`, and the last test of clients/python/tests/test_record.py.
  The first of these used to demand the wrong claim.
- **Cost.** A rewritten record has three lines where it had two. A record that 0.3.0 had just rewritten cannot show its last save, so it has the old
  fault until its next save.

Leaving those ids in doubt was considered. It would hold up the issuer's later tasks until someone settled them, after a fault that the application is
built to survive.
