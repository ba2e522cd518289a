# A message that was never taken ends in doubt

**Found by** the tester of the last check, a model, on real processes. Letting `run_tasks` reach tasks beyond a page bred it.

**How it shows.** A device is blocked by a file that does not fit, with over a page of messages behind it. A short-lived message before a task is never given to the application, and ends `in_doubt`. Before that fix it was `expired`, but the task never ran.

**Cause,** by reading. Claiming the task marks all before it as served, and only what is skipped on the first page is disclaimed.

**Open.** It came too late for a fix, and none was tried. The fix that bred it stays, since a task that never runs is worse.

**Test.** The script of this name, which is expected to fail.
