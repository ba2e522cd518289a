# Why the heal storm and copy pressure miss the 30 s

The heal storm [has since been mended](bugs/heal-storm-misses-its-drain.md), and copy pressure [traced further](copy-pressure-drain.md). This is what a trace showed, and what was tried. Figures are from `sim`, on release 0.3.0 and seed 1 unless it says otherwise.
The switches are in `experiments/gridlock-knobs.patch`.

## `scenarios/heal-storm.toml`

**The field channel is gridlocked, though it is not full.** From 20 s to 100 s a sensor's median round trip is 0.7 to 1.7 s, where the path takes 12 ms. Of its answers, 76 to 93% are late,
and its share is about 0.3%, near the governor's floor. Yet the mean radio is busy or silenced for only a third of the time.

Our guess at the reason is the model's rule of fairness. A datagram that has waited 100 ms reserves both its ends against all younger ones. Once most have waited that long, reservations chain
across the map, and few datagrams are on air at once. A truck has 50 neighbours that must all be quiet. We did not test this guess.

- **That may be why tasks are late too.** Each hop of a lookup, of its answer and of the task waits about a second for the air. We did not trace single tasks.
- **The gridlock is there before the heal.** All nodes start at 0 s, and the first 30 s take 530 s of airtime, of the run's 1,700.
- **Half of the air is not records.** Frames' own price, acknowledgements and probes take 842 s. Readings on their route take 441 s, lifts 76 s, mirrors 75 s and gossip 41 s.
- **The drain speeds up as it goes,** from 650 readings a second at 40 s to 2,500 at 120 s. At that last pace all would take 75 s. The 19 s that the links need takes no account of a shared channel.

Seeds 1 to 4 drain in 121, 125, 109 and 136 s, so one run cannot show a gain of under 20 s. None of these showed one:

| change, on seed 1 | drain, s |
| --- | --- |
| none, on the builds that these were tried on | 122 to 135 |
| a quarter of the governor's floor, and a fifth of its idle growth | 133 |
| four times the floor | it collapses: 150,000 readings are late |
| three eighths of the growth | 125 |
| a short frame costs half of a full one, not an eighth | 138 |
| on a full channel, a peer that was heard in the last 20 s is never given up | 143 |
| the floor, the price of short frames and the patience together | 145 |
| a sensor that hears a truck does not meet other sensors unasked | 132 |
| no mirrors at all | 139 |

Tasks' p99 stayed at 23 to 27 s in all but the collapse; the floor is 20 s.

So a lower load from each node does not end the gridlock. Next we would count the datagrams that are on air at once, to test the guess. If it holds, fewer must be *waiting*:
a truck could have its sensors stay silent until it calls on them, as credit already does for their data.

## `scenarios/copy-pressure.toml`

**Copies are not most of the 39 bytes.** Of 279 MB, copies, swaps and mirrors of readings are 41 MB, and lifts 29 MB. Readings that are forwarded along a route are 151 MB, 21 times what is delivered.
While the post is away the mesh sends about 0.2 MB a second; once it is back, 0.6 MB.

**The post's channel is full, and carries little that is new.** It is busy or silenced for 85 to 98% of the time, and takes in about 80 readings a second: a tenth of its rate. The backlog is 14,000.
Over the run, 1.4 million frames cost 1,600 s beyond their records, which take 1,000 s. Among those are 248,000 answers, 167,000 queries and 142,000 offers, and 19,600 hellos.

Our guess is that routes through roaming drones change faster than a backlog crosses them, and that each change has holders take their pieces up and send them again.

| change | MB | readings late |
| --- | --- | --- |
| none, on 0.3.0 and on 35b2f23 | 279 and 310 | 14,154 and 13,506 |
| a query waits 10 s, not 2.5 s, before the pieces go anyway | 269 | 13,418 |
| that, and no peer given up on a full channel | 249 | 13,773 |
| a lower floor and slower growth | 318 | 18,906 |

The first two may save bytes, but ran on one seed and keep no promise. Next we would follow single readings, to see whether the 21 sends are one copy that wanders or several that race.
