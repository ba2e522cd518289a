# A link with an uneven delay was throttled

**Found by** the tester of the links, a model. On three idle hops that delayed each datagram by 10 to 500 ms, 240 readings took 41 to 67 s. With a steady 500 ms they took 5 s.

**Causes.** The governor took any round trip 60 ms over the shortest for a queue. And one badly timed pair could make the gauge read 20 kbit/s. Frames then shrank to
under half of that pair's length, so their own pairs were ignored until sixteen had come.

**Fix.** The first cause shares [the fix for a longer delay](longer-delay-throttles-the-link.md). The gauge now always counts pairs that are as long as today's full frame.
That alone took the worst of 20 seeds from 32 to 26 s with up to 500 ms, and from 39 to 22 s with up to 1 s.

**Test.** `a_backlog_crosses_a_link_whose_delay_has_risen_or_is_uneven`. The link's test mesh can now delay each datagram.

**Still open.** A node that hears more than three others is throttled as before. Its round trips look just like those of a full shared channel, and believing them made
the heal storm collapse. An untried sign is that jitter brings datagrams closer together than their airtime, which no queue at a radio can. A loaded host does that too.

## Still late in one run of six

On real processes the tester's script takes 3 to 37 s, and over 30 s in 4 of 24 runs. A log of each round trip showed two causes, and either is enough.

1. **The gauge.** One or two badly timed pairs make a radio of 1 Mbit/s read 30 to 130 kbit/s. It then sends so little that better pairs take 20 s to come.
2. **The governor.** An idle link gives too few round trips to learn its jitter from, and each one that is short by chance ends the run of late ones. So the pace is cut to 1 to 5% when the backlog comes, at each hop in turn.

| change | runs | median, s | over 30 s | longest, s |
| --- | --- | --- | --- | --- |
| none | 24 | 16 | 4 | 37 |
| A: a run outlasts two timely answers | 12 | 11 | 2 | 38 |
| B: the cuts are undone once the delay is believed | 12 | 22 | 2 | 58 |
| A and B | 12 | 10 | 1 | 32 |
| A and B, and belief after 3 s | 16 | 10 | 1 | 36 |
| C: the gauge takes its fastest pair, if one was too fast for the radio | 16 | 18 | 2 | 32 |
| all | 16 | 6 | 1 | 50 |

None ends it, and all of them weaken the guard against a radio that is set too fast, so none was kept. They are in `experiments/uneven-delay-knobs.patch`.
It needs [the measure of a long train of frames](uneven-delay-fools-the-gauge.md) that the link lacks.

`delays::a_backlog_crosses_three_hops_whose_delay_is_uneven` is expected to fail. Its worst of 20 seeds takes 34 s.
