# One fate for each message

**The problem.** What a source knew of a message lay in twelve places. Reports, the answers to repeats and `trace` each rebuilt the answer, and had already
[disagreed once](bugs/trace-says-overdue-after-expired.md). The outbox's methods were spread over more than 20 files, any of which could change the whole outbox and the inbox too.

## What was moved

- `Io` has no part in it. What crosses between the inbox and the outbox is listed in `handles.rs`.
- `Fates` owns what is known, and gives each message a `Fate`. `Fate::report_on` says which report an answer brings, and `Told::after` is every change of an awaited message.
- A `Reporter` ends messages, and can neither accept nor send. Exposure, checkups, holdups, inquiries and the log of reports each own their state.
- Eight doubling waits use `Backoff`. It has no state, because they differ in which tries count and in when they start afresh.

The digests of all 240 seeds stayed the same. So did those of 637 of the 642 scripted tests. The other five were compared only after a change to restores had landed beside this one, and four of them test restores.

Sending a control message cannot be lent apart from the rest of the outbox, since its admission reads all that takes room and may evict. So questions and lodging remain calls of `Source`.

## What one reader showed

| fault | now |
| --- | --- |
| A cancelled task that had been reported `in_doubt` was in doubt to `trace`, while a repeat had no news. In other states it was `overdue` to one and in doubt to the other. | `trace` shows the news that a repeat gets. |
| While a stale copy was back at its source, a delivered message was open again to both. | Such a copy does not hide a final outcome. |
| A control's kind was inferred from its lifetime. A short cancellation that waited for a former neighbour passed for a question about the time, so that was not asked, and a new task waited behind a stale one. | One table (`outbox/underway.rs`) reads each queued control once. |
| For the same reason, 32 control messages of almost any kind kept a source from asking that node for outcomes. | Only questions count. |

Each has a test that failed before: three in `outbox::tests`, and `clocks::a_former_neighbour_is_asked_for_the_time_though_a_cancellation_waits_for_it`.

## What was to be deleted

The search played the same 2,600 fresh seeds each time: 1,500 from 431000000, 400 from 871000000, 200 each from 921000000 and 971000000, and 300 from 3021000000.
Seed 431000163 fails in every run, as it did before any of this. The first two rows and the mends above were judged together, not each by itself.

| change | lines, with tests | other seeds that fail | verdict |
| --- | --- | --- | --- |
| Both warnings of a stored message lie in its flow, and share the code that saves them | −11 | 0 | kept |
| One table of queued control messages | +88 | 0 | kept, for the two faults above |
| A retry is not timed again once the time off is known (`experiments/retries-timed-once.patch`) | −88 | 6, and 10 scripted tests | **lost** |

The review had found that timing retries again was rarely needed. That was while bookings had dates. Now a retry that follows a restart is sealed as of any age, so without a second timing it stays in doubt
at any destination that has ever lost its disk. In seed 871000393 that is an alert.

**The wrong guess** was that one table of ranges would save 600 lines. The places look alike, but most hold different facts or have different bounds. These merges were reasoned through and not built:

- `Ended` says that a final report was made, and `remembered` that an outcome was heard. A retry after a lost disk is owed a report in the second case only.
- `Ended` is written if there is room, and forgets its oldest flows. `Unsent` must be written before its report and must not be evicted, or a retry could be delivered after `expired`.
- A fold gives its messages one age, and a task needs its own. Both kinds of note are released, so both must be read in any case.
- The final reports that were put back from lodgings are an unbounded set, where `remembered` keeps 256 ranges. Merging them could let an unmarked warning follow a final report.
