# A batch reserves its air

**The problem.** Thirty sources on one channel of 250 kbit/s each handed over a large batch in the same second, and some readings were on one disk for 96 to 99 s.
[The last attempt](crowd-begins-at-once.md) showed that no allowance can serve both a lone source, which should take a whole batch, and thirty at once. A source cannot see the others' batches. Their receiver can.

**The design.** A batch that would leave more than a little waiting is held for a round trip, before any of it is accepted. The source tells its next hop what waits, how old that is, and how much more it would like.
The next hop allows no more than could all arrive before the oldest reservation is due. That holds in whatever order the link serves the sources, so the link's turns need not change.

## What was tried

Each cell has the longest that a reading was on one disk, in the best and the worst timing. The first trial played four timings of 120 s, and the second two of 90 s.

| trial | 30 sources at 250 kbit/s, 20 times the channel | 100 times | 12 at 50 kbit/s, 5 times | 5 at 50 kbit/s, 50 times | 3 at 10 kbit/s, 5 times |
| --- | --- | --- | --- | --- | --- |
| before, from the earlier entries | 96 to 99 s | | about 40 | | 37 |
| a denied source asks every second, and may take 4 KiB in 20 s unasked | 28 to 33 | 37 to 52 | 21 to 34 | 26 to 38 | 32 to 38 |
| **it asks as rarely as its receiver says, gets at most twice its share, and may take 4 KiB a minute** | 25 to 27 | 26 to 36 | 19 | 21 | 32 |

In the first trial, the unreserved readings and the asking each took about a fifth of the channel. The 36 s that remained came from the first batch, which was given all that it asked for because nobody else had asked yet.
So a receiver that hears more than eight others now gives a lone source only what it would give all together. It also counts on half of the channel, in place of 60%.

A longer run then still had readings 46 s on one disk. We closed three ways round the reservation at once, and do not know which it had taken. An answer that a full channel delayed was taken for an old release's silence.
A later one that came too late let the batch in. And a source whose next hop had just refused something asked its mirror instead, which knew of no other source.

## Thought through, and not built

- **Accept a part, and hold the rest until the air has proved itself.** The first part would leave before its application could know its ids, which the outbox never allows.
- **Claims in beacons.** Hidden sources miss them, and sources that begin in the same instant would need a second round to agree.
- **Serving the oldest only copies first.** It cannot help when more has been accepted than the channel carries in 30 s, and with reservations it is not needed.

## Costs

- A lasting overload of thirty sources delivered 48 to 56 readings a second in the second trial. The earlier entry has 62, at five times the channel.
- The room goes to whoever asks when it is free. In 90 s the unluckiest source got only its 4 KiB a minute and its first allowance, about a quarter of the mean.
- At 10 kbit/s, 4 KiB is 3 s of the radio, and three sources' free allowances still make a reading 2 s late.
- Five or a dozen sources at 50 kbit/s whose first batches are 300 readings each still miss the 30 s. The first of a few is given all that it asks for, and a dozen free allowances take 8 s of that channel.
- A batch that is handed over one reading at a time waits once or twice. Asking for only twice as much each time stretched it, and some of it was then refused.
- Each receiver counts only its own neighbours. Sources on one channel with different next hops are only partly covered, and were not measured.
- A lone source in a crowd takes 11 s of its radio at once, where it took 20.

## Why only among many

With it, `nor_if_each_of_them_begins_with_a_large_batch` keeps the 30 s, and so do five sources at five times their channel. The first 1,000 ordinary seeds of the search passed on a slightly earlier form. But it broke two tests, both by refusing on idle air:

- `a_source_on_idle_air_keeps_no_reading_waiting` has two nodes on a lossy or far link, and a reading was accepted 37 s late. We did not trace it. Reserving only where a radio hears a crowd would leave such links as they are.
- `an_overloaded_channel_leaves_no_backlog_on_one_disk` hands over 100 readings one at a time. We suspect that the waits stretch this past the 0.9 s after which a source in a crowd judges its rate. The last change, asking for eight times as much in a burst, is meant for that.

So a source now reserves only where it has more than four neighbours, or hears a crowd. Both tests pass with that and the last change. The end of the second had to be
[loosened](loosened-tests.md), since it demanded that thirty batches be accepted that need 46 s of the channel. Sources that cannot hear each other make no reservations, even around one post.
