# Crowds that appear at once

## The problem

200 sensors that appeared around a hub at 20 kbit/s took its radio over 90%. With 100 carriers it stayed at 100% for ever.

A beacon takes 12 ms there, so 100 a second ask for 120% of the radio. A broadcast does not wait for its hearers, but the
hub's own datagrams wait until it is idle, and it never was. Its beacons, the only thing that could slow the crowd, never
left its queue. To each carrier this is the same as being alone, so no feedback can cure it. Only the rate of a node
that knows nothing can.

## What was chosen

| change | why |
| --- | --- |
| a carrier's beacons take 1/208 of a radio at most | 200 leave gaps for the hub. It is the most caution that leaves 1 s at 50 kbit/s |
| a stranger that learns of a large crowd puts off its next beacon by a random time | it used to send one more at the old rate, in step with the rest |
| calls beyond a quarter of the radio book room for two more | the hub filled each lull with handshakes, and the next wave came on top |
| the first beacon on a slow radio is staggered | 200 nodes switched on together gave 100% in every run, and 74% to 79% after |
| probes that follow a handshake are 1 s apart at most | they left room for the whole crowd, 9.6 s each, though the hub admits only a few at a time |
| a large crowd that says it hears nobody is called seldom | calls to 100 one-way carriers went before data, and booked all of the hub's time |

The first has a price. At 20 kbit/s a carrier beacons every 2.5 s, so it is found later and missed later.

A quiet hub, 20 ms of delay. Before is 5 seeds, and after is 20 with different times of arrival.

| | busiest 10 s, before | after | last to meet, before | after: median, worst |
| --- | --- | --- | --- | --- |
| 200 sensors, 20 kbit/s, 30% loss | 98% | 86% | 147 to 256 s | 130, 276 s |
| 100 carriers, 20 kbit/s, 2% loss | 100% | 75% | never, in 3 of 5 | 36, 38 s |
| 200 carriers, 20 kbit/s, 30% loss | 100% | 81% | never | 125, 158 s |
| 200 carriers, 50 kbit/s, 30% loss | 86% | 80% | 59 to 67 s | 53, 69 s |

The records of flap, heal-storm, fire-day, slow-day and copy-pressure, seed 1, are the same byte for byte.

## What was tried and dropped

How the hub makes room, in runs of 20:

| | over 90%: 200 sensors, 30% loss | meetings with a busy neighbour ended by 100 carriers |
| --- | --- | --- |
| not at all | 6 | 0 |
| calls count twice against the limit | 0 | 18, since acknowledgements waited too |
| calls book room (chosen) | 0 | 0 |

- *Spreading the crowd's first hellos.* They are a burst of 2.4 s, so this looked the obvious cure. No case got clearly
  better, and with 1 s of delay the busiest window rose.
- *Probing at once on a repeated answer.* The guess was that stragglers had been forgotten by the hub. It helped a little.
  The spacing of probes at both ends was the larger cause.

## Crowds beyond 208

250 carriers at 20 kbit/s still silenced the hub in 13 to 19 runs of 20. Now a node's share falls once it has been alone for 90 s, to a quarter after
six minutes. We had feared for carriers between two sites, but on slow-day seeds 1 to 8 the readings' ratio stayed at 1.615. The hub meets 260 carriers in
280 s, where it had met none after 1,300.

## What is left

A hub that is 88% busy has no room for a burst that it cannot foresee. With a backlog both ways, 200 strangers take it
over 90% in 2 to 10 runs of 20, and in 14 with 1 s of delay. [Counting lost calls](link-unheard.md) has since mended that
at 50 kbit/s and more.

## The limits, as last measured

- A radio with a backlog is 74% to 88% busy up to 300 ms of delay, and 68% to 86% at 1 s. With 30% loss a radio of
  20 kbit/s is about 60% busy.
- A hub that only sends, to dozens of neighbours that were switched on together, can mistake the lulls between their
  beacons for a jammer. It is then about 80% busy.
- Strangers that cannot hear each other beacon at their usual rate until the hub can tell them of the crowd. For a crowd
  that appears at once, at up to 30% loss:
  - A quiet hub stays below 90% with 200 carriers or sensors, at 20 kbit/s or more. The exception is 200 sensors at
    20 kbit/s with 1 s of delay and 30% loss, which pass it in a quarter of runs.
  - A hub that is already full of traffic stays below 90% with 200 at 50 kbit/s or more, or 100 carriers at 20 kbit/s,
    at 20 ms of delay. With 200 at 20 kbit/s it passes 90% in a quarter of runs, and that is over in 20 s. A long delay makes
    it likelier. With 200 strangers its other meetings may end and start again.
  - More than 208 carriers at 50 kbit/s or less, or 300 sensors at 20 kbit/s, fill the radio with beacons alone. The hub
    may then send nothing until they have slowed down: at 20 kbit/s it meets 260 carriers in 5 minutes, and 500 sensors in 12.
    More than 800 can silence it for good. Faster radios bear more in proportion.
