# A refused member became unknown when it was cancelled

**Found by** the tester of the core, a model. It showed an id that was never accepted.

**Cause.** A kept booking was taken for a message that a crash had hidden.

**Fix.** For a refused member, the booking counts only if the post has seen its message.

**Test.** The script of this name.

**Cost.** None is known.
