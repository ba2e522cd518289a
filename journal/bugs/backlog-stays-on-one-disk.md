# Under load, a backlog stayed on one disk

**Found by** the review of the journal, a model. The [cure for the cliff](../measured-radios.md#the-cliff-was-mirrors) gave mirrors a tenth of a full channel, and sources went on accepting.

**How it showed.** Five sensors offered twice what their channel of 50 kbit/s carries. After 400 s the oldest reading on one disk was 350 s old, and a burn would have taken it.

**Cause.** Nothing tied the rate of accepting to the rate of copying. No scheduler can mend that, since the air is not there.

**Fix.** `outbox/exposure.rs`. A source refuses readings as `rate_limited` when its channel is full, 4 KiB that it accepted beside a willing neighbour are on one disk, and the oldest has waited 20 s. From then on it lets
only as many wait as left in the last 6 s. Without that second rule, an application that was refused hands over its whole queue as soon as the first has cleared.

These are not refused, since waiting would mend nothing: tasks and alerts, and anything at a node that is alone or whose neighbours are full or deaf. A backlog from a time alone does not count, and
fresh readings are allowed twice its airtime.

**Test.** `crates/lab/tests/promises/custody/full_air.rs`. At twice the channel's rate, after 400 s:

| sensors | oldest on one disk | share of the channel's rate delivered |
| --- | --- | --- |
| 1 | 26 s | 0.66 |
| 5, before | 350 s | 0.30 |
| 5 | 16 s | 0.43 |
| 30 | 19 s | 0.67 |

**Cost.** Availability. In an overload the application keeps what the air cannot carry, though the store has room. In the five-sensor case about 4,600 of 16,700 readings were accepted, where nearly all were before.
The refusal first had a cause of its own, `air_full`, which programs written for 0.3.0 would not have retried.

**What failed.** Refusing only when the radio looked busy missed five sensors on one channel: each is busy a fifth of the time, and they are too few for a crowd. Asking only for a neighbour that is taking something
[refused on idle air](air-full-for-good-on-an-island.md). A radio that others hold back is the missing sign. Leaving out links that fail long frames, to spare a source behind heavy loss, undid the fix: an overloaded channel looks the same. Without the allowance for a backlog, a sensor that met its post after a time alone was refused for readings that only waited their turn.

**What is left.** A node cannot know the rate before it has tried, so what it accepts in the first 20 s of an overload can take longer than 30 s to leave, as can one large batch. A file is not refused:
one takes minutes on a slow radio at the best of times, and the promise allows it that.
