# A restore after a rotation stranded live messages

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A backup had unread messages whose source was rotated afterwards. Once it was restored they stayed `in_doubt` for good, and no list showed them.

**Cause.** The revocation took the bodies and left their entries. The application's position then showed the disk to be old, and every entry was put in doubt. A doubt with no body can never be settled, and tells the source that the message has arrived.

**Fix.** Only an entry whose message is whole is put in doubt (`inbox/clerk/loss.rs`). The others are awaited again, and their next copies are judged like any that are older than the loss.

**Test.** `crates/node/src/tests/revocations.rs`: `so_do_those_that_a_revocation_took_from_the_inbox_of_a_restored_disk`.

**Cost.** None is known.
