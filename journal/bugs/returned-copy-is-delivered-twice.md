# A copy that came back was delivered twice

**Found by** the tester of the last fixes, a model. A post and a source both lost their disks and met. A mirror returned a delivered reading, and the
application retried it. After a blackout it was delivered again. No release has this bug.

**Cause.** [Dating a backlog by a meeting](newer-messages-stay-in-doubt.md) had its own test for a first try, which lacked one condition of the test
for floors.

**Fix.** Both use the one test.

**Test.** The script of this name.

**Cost.** None is known.
