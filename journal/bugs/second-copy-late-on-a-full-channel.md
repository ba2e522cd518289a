# Second copies that were late on slow IP radios

Three faults were behind the late second copies that [the window for readings](../window-for-readings.md) left. The table gives the longest that any reading was on one disk in 400 s of overload, in seconds.
Each cell is the range over some timings.

| change | 5 sources, twice the channel's rate (24 timings) | 5 sources, five times (8) | 30 sources, five times (2) |
| --- | --- | --- | --- |
| neither | 12 to 31 (60 timings) | 27 to 48 | over 66 |
| turns | 13 to 26 | 29 to 49 | 68 to 114 |
| turns, with no frame in hand | 14 to 18 | 29 to 63 | 83 to 103 |
| turns, and a forecast after 2 s | 12 to 21 | 19 to 45 | 60 to 124 |
| **and one that needs no reading to have left** | 13 to 21 | 15 to 26 | 37 to 40 |

The finished code re-rolled those timings, and one of six in the middle column then took 32 s. We did not trace it.

## Credit overflowed the senders' queues

We had written that a link is "taken for poor" on a full channel. It was: the senders lost 10 to 25% of their frames on links that lose 2%. Each held six to nine frames of credit, so as never to wait for a grant.
On a shared channel those frames wait behind the others', and a slow radio queues only four. The loss then earned each sender more credit still.

Where three or more senders take turns at a slow radio, each now gets its next batch only when the last is all but used. The others fill the gap. A receiver cannot tell whether its channel is shared, so this holds on any slow radio that is near.

## A source that had had no turn took everything

It went by how fast its readings had left, and made no forecast while none had. So the source that was most starved accepted most. One with several neighbours now takes that for a wait for its turn, for up to 20 s, and forecasts after 2 s in place of 4.

With only one neighbour it goes on accepting, since that may just have been cut off, and `live_readings_arrive_among_thousands_that_have_expired` rightly failed otherwise.

A cut of 2 s looks the same, and each refusal began a minute of metering, which later batches renewed. A refusal in the first 4 s now meters for only 10 s.
The table counts refusals among 7,452 readings at 250 kbit/s, on air that is 85% idle. A batch of 230 comes every 20 s, just as any cut begins, and nothing is retried.

| metering after an early refusal | cuts of 1.5 s | cuts of 2.5 s | 30% loss |
| --- | --- | --- | --- |
| 60 s | 982 | 4,021 | 1,929 |
| **10 s** | 6 | 3,265 | 1,166 |
| none | 2 | 102 | 12 |

With none, a second disk took 34 s at timing 113 of `nor_at_any_timing_when_five_sources_share_the_channel`, so we did not keep that.

## Lost frames were paid for twice

That cause is in the same entry, whose patch failed three tests. All three were radios that need their margin: a hub among 200 strangers, and radios whose rate had not been timed. Without the margin one of those was 94% busy.
So the receiver now backdates a lost frame only on a slow link with heavy loss, once it is sure of its rate, and if it hears at most eight.

| failures in 100 timings | 860000279 | 873008952 |
| --- | --- | --- |
| before | 9 | 74 |
| as kept | 1 | 34 |
| also on a radio that has not been timed | 1 | 17 |

Both whole seeds now pass, but partly by their timing. The second's shrunk case is kept as `batch-late-behind-late-frames`.

## What no design can mend

- **Frames that are lost, or come 20 s late, by chance.** A meeting and a copy are several round trips in a row, and every repeat of a frame can fail as the frame did. A design can only make that rarer. In `second-copy-late-on-a-slow-link` it is one timing in 100.
  `batch-late-behind-late-frames` is not at that limit: its batch needs about 30 s of a contact of 39, and probes and acknowledgements take a sixth of the air. Half the window would mend most of it, but refuses batches that a clean link carries.
- **Sources that begin at the same moment.** Each sees an idle channel. If a lone source may hand over 20 s of air at once, as `a_batch_that_the_air_can_just_copy_in_time_does_not_wait_for_a_route` demands, so may thirty, and the channel cannot carry that in 30 s.
  Only asking the neighbours before each batch could tell them apart, and a refused reading burns with its sensor just the same. `no_reading_is_late_when_thirty_begin_at_once` is expected to fail.
- **The 4 KiB that may always wait** take 25 s alone at 3 kbit/s. Three sources at 10 kbit/s still reach 32 to 43 s.

## Tests that changed

| test | change |
| --- | --- |
| `nor_at_any_timing_when_five_sources_share_the_channel` | It is no longer expected to fail. Its 200 timings and its limit are the same, and the timings run side by side. |
| `the_first_large_task_crosses_a_link_that_could_just_carry_it` | It is no longer expected to fail. |
