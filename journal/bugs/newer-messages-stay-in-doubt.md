# Messages that were newer than a lost disk stayed in doubt

**Found by** the fault search, and gathered by a model that reviewed the manual's limits. It is mended in part.

**How it showed.** A post lost its disk, and then ran normally. After a later blackout with no battery clock, it doubted every sensor's whole backlog.

**Cause.** Only an age could show that a message was newer than the loss, and nobody knew how long the blackout had been.

**Fix.** The order of events shows it too (`inbox/books/milestone.rs`). The destination notes the first message of each flow that is surely newer than the loss. A later message whose sealed floor is above that one was numbered after it had ended.

| thought | why not |
| --- | --- |
| A higher number is enough. | Bookings can be used in any order. |
| A higher floor than the milestone's own is enough. | An upload takes its floor as it begins, and its age as it ends. |
| Any message can be the milestone. | A floor passes a lapsed booking that is retried later, and a relay can make a message with no date look new. |

**Test.** `clocks::dates::it_does_if_its_source_has_had_a_receipt_since_the_last_loss`, which also restores the post, and requires that nothing comes twice.

**Cost.** One small note for each flow, at a node that has lost a disk.

## A few bad bytes counted as a lost disk

Shrunk, seeds 3000900064 and 7000100209 both damage a store before its first start has committed. Such a store had no checksum of its notes, so any damage at all was taken for a loss.
Enrolment now writes the checksum, which costs two records of a few bytes. The test is `a_few_bad_bytes_before_the_first_start_are_no_lost_disk`.

## A meeting dates a backlog

Where an age is only a guess, the destination's question now names its runs since the loss. A source that has heard one of those runs clears what it accepted afterwards.
The tests are `a_backlog_outlasts_a_blackout_with_no_battery_though_its_post_once_lost_a_disk` and `but_none_comes_twice_from_before_its_source_met_the_latest_disk`.
Such a question is four bytes longer for each run.

## What is left

Each keeps its test or seeds that are expected to fail.

| case | why |
| --- | --- |
| The source restarts on a clock that nobody has checked, before any receipt (seed 130084663). | No fix is possible. `first_meetings.rs` plays two histories in which both nodes see the same, and in one the message has been delivered. |
| The first messages of a flow meet a blackout with no battery, or a post whose clock is far ahead. | They have no milestone. A source that never was the destination's neighbour cannot clear them by a meeting either. |
| A retry comes from a source that has lost its disk (8500002270). | Nothing is left that can time its booking. The booking could carry its floor, but applications store bookings, so their form would change. Not built. |
| Every question about the message is slow, as at a duty cycle of 1%. | [One slow question no longer does it.](slow-question-leaves-a-doubt.md) |
| A node is killed between the sync and the reply for a page (3000700054, 8271002262). | From the shrunk cases, no loss or damage is involved. The disk must say "served" first, so the doubt is true. |
