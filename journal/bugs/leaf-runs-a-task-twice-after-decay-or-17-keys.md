# A leaf ran a task twice after one decayed record or 17 keys

**Found by** the authors of the leaf, models, who listed it as a limit.

**How it showed.** If the newest books decayed, the leaf took them for a torn write and ran the last task again. A repeat under a key older than the last 16 ran again. If the newest message decayed, it got no report, and its number could go to another body.

**Cause.** Each record had one copy, and the keys were a ring.

**Fix.** Each part of the books is written twice, and a start rewrites one that has lost a copy. A mark follows each message. Keys that leave the books are set aside in flash until their tasks are over, and with no room the task waits. [The decision](../leaf-books-in-parts.md) has the options.

**Test.** `leaves::trials::no_decayed_record_runs_a_task_twice_or_loses_a_reading_unreported` and `a_repeat_under_the_oldest_of_many_keys_is_skipped`.

**Cost.** A message takes 16 more bytes until its page is compacted, and a key about 35. An old copy of the store that is flashed back still runs tasks again, as the manual says: nothing on the board can tell.
