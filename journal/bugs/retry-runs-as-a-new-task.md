# After a restore, a retry runs as a new task

**Not a wrong answer,** and no design could tell.

**Found by** the developers' shuffled retries.

**Shows as** a task that runs once, after newer ones. Its issuer was restored to between its booking and its first try, the application had read no report since, and it retried after sending others.

**Proof.** Let the issuer instead crash before the first try reaches it. It has the same disk, and is shown the same position and the same retry. There the retry is the first acceptance, and must run in that place.
The application retries only what it never heard to be accepted, so in both histories the tasks run in the order of the acceptances that it did hear. Both tries have one id, so the device runs at most one.
A device that holds the first try [waits for it](new-task-passes-one-that-was-listed.md) as for any task that its issuer has lost.

**What changed.** The manual named the device's disk, which was wrong.
