# Rotating an issuer threw away its tasks that were in doubt

Found by the tester of the fixes to keys, a model, with real processes.

**How it showed.** A wiped device held three tasks in doubt. After their issuer's revocation they were no longer listed, never came, and a later task ran past them.

**Cause.** The revocation dropped their pieces, but the ledger still counted them as arrived.

**Fix.** They leave the ledger with their pieces (`await_again`), so later tasks wait for them. The source sends its messages in doubt again with new seals, and they are listed again.

**Test.** `crates/node/src/tests/revocations.rs`: `messages_in_doubt_come_again_when_their_source_is_rotated`.

**Cost.** They are not listed while they cross the mesh again, and one that was settled as lacking but had not had its turn must be settled again. With no room to change the ledger, they stay in doubt under the old seal until the next start.

**Wrong guess.** Sending them at once seemed enough. But they can overtake the decree and be turned back as in doubt, and the source's next question was then minutes away. It now starts its questions afresh.
