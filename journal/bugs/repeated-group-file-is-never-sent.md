# A group's file that was sent again after a lost disk never arrived

**Found by** the tester of features in combination, a model. A neighbour gave the stubs back with a fifth of the file. The operator's repeat
succeeded, and nothing more came.

**Cause.** The node stored the object only for members that were new, and threw a repeat's body away.

**Fix.** A repeat stores the object whenever its stub is here and the object is not whole.

**Test.** `a_repeat_brings_back_the_parts_that_its_issuer_has_lost`, in `crates/node/src/tests/objects.rs`, which failed before the fix. The script
plays the lost disk.

**Cost.** None. A repeat under new keys makes another object, and so does not complete the old one.
