# A task that ran was called expired, if its application kept no record

**Found by** a model that reviewed the manual's limits. [We had thought it unavoidable.](../served-across-a-restore.md#options-for-n3)

**Open.** The fix below was built and taken back, and is `experiments/empty-page-before-tasks.patch`. A waiting read of 0.5.0 returns with its task, and programs rely on that: seven tests and a tester's
script broke. The search of every schedule with two faults also found a needless `in_doubt`, when the application froze. `restores::nor_if_the_application_keeps_no_record` is expected to fail. The first and third options
below are still to be tried.

**How it showed.** A device's disk is copied, a task starts, and the copy is restored before the application stores its next position. The disk and the position are as if the task had never come.

**Cause.** A position shows nothing of the page that follows it.

| option | verdict |
| --- | --- |
| Say `in_doubt` of every task that is older than the start, unless a record has come | Not built. Any reboot would cost the expiry reports of tasks that never came near the device. |
| Tell a neighbour before serving | Not built. A device that is alone could run nothing. |
| Go by the tag that is kept outside the data folder | Not built. An image of the whole card brings the old tag back too. |
| **Change the position before the task is served** | Built, and taken back. |

**The fix that was tried.** The commit that marks a task as served also revises the log. An owner with no record first gets an empty page, the *prelude*, with the new position. It stores that, as it does after any page, and its next read gets the task. Any copy of the disk then either has the mark, or does not know the position. A plain restart costs no expiry.

The read after a prelude gets only what the prelude held back, or a stream of tasks would bring nothing but preludes. It gets that whatever its position is, so a program that ignores empty pages is served too.

`recv` took any empty page for the end of its wait. The tester of the clients, a model, found that with entries that another post had delivered (`recv-finds-nothing-though-an-alert-waits`). It now reads on if the position has moved.

**Tests.** `restores::nor_if_the_application_keeps_no_record`, and `an_empty_page_with_a_new_position_is_not_the_end`.

**Wrong guesses.** A prelude at first counted as serving its tasks. The search of every schedule then froze the application just after one, and got a needless `in_doubt`. Now only the mark on disk moves.
At first any position that was behind got a prelude, also when the page's tasks had had theirs. Two tests of restores showed the needless page.

**Cost.** One more local call, and one more saved position, for each page of tasks. A program that reads once and expects its task must read again, as three tests and the application of `restores` now do. The clients and connectors keep a record, and so get no preludes once they have presented it.

**What is left.** A reader that does not wait gets no prelude, since it may not read again for long. One with no position would gain nothing. Both still need a record.
