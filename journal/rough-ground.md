# Keeping what has been learnt on rough ground

## The problem

`wide.py` draws sprawls of 60 to 180 sensors under two to four masts, with shadows and with neighbours that interfere but cannot be decoded. Their readings take 15% of the
channel, and 11 of 31 collapsed in 0.7.0. A study found that the mesh takes collisions for something else, throws away what it has learnt, and pays to learn it again.

All figures are simulated. A *short* run has 1,500 s of traffic and 300 s of quiet. *Missing* is the share of messages that have not arrived at its end, and *wait* is the geometric mean
of the meshes' mean waits. The *tuning seeds* are 400, 406, 409, 412, 414, 616, 1009 and 1026, all of which collapse in 0.7.0.
**A harmless change of timing moves their wait from 89 to 104 s, and seed 406's missing share from 9% to 27%. So a gain of under a fifth proves little.**

## What was built

The study measured four of these alone, as trials, on five of the tuning seeds. 0.7.0 lacked 37.2% there, and all its trials together 1.2%.

| change | missing with it alone; with all but it | how it differs from the trial |
| --- | --- | --- |
| A truck that stands is watched as a fixed node is, and fixed meetings outlast 45 s of silence on a busy channel. | 10.3%; 31.4% | A truck stands only on a busy channel, so a calm one still loses it in seconds. What a node finds as it starts stands at once. |
| Beside a mast, modems carry no tables of sensors. | 34.3%; 5.4% | It applies only where a carrier has been seen, and the stand-in crosses such a link. |
| Stubs are seldom asked about. | 33.0%; 4.7% | It also holds at a post that has only a line. |
| A link is judged against the other clear links. | 28.8%; 1.7% | A link's own losses are left out, or one that faded would excuse itself for good. The allowance is no more than the load. |
| A neighbour that brings others' messages is not silent. | | It replaces the trial on suspicion. |
| A failed join that the node can do without is tried ever more seldom. | | It replaces the trial on joins. |

These were measured here, one run each, by adding one change to the others. The first four rows also have seed 402.

| on the tuning seeds | missing | wait, s | kB on air |
| --- | --- | --- | --- |
| 0.7.0 | 35.0% | 277 | 5,926 |
| the study's first four trials | 6.0% | 65 | 3,768 |
| and others' messages count as a sign of relaying | 4.3% | 64 | 3,707 |
| and a truck stands only on a busy channel | 5.0% | 60 | 3,773 |
| the same without seed 402, at two timings | 5.6%, 6.5% | 89, 104 | 4,720, 4,772 |
| the same without the 45 s for fixed meetings, with seed 402 | 6.7% | 71 | 3,907 |
| with rarer failed joins, without seed 402 | 4.6% | 76 | 4,519 |
| six seeds, with no allowance for the other links, and with it | 14.0%, 6.8% | 149, 133 | 5,458, 5,392 |
| five of those at another timing | 4.3%, 1.5% | 115, 105 | 4,992, 4,721 |

In seed 1009, joins across links that pass only knocks took a fifth of all airtime, and three fifths of the masts'.

## Black holes

The study's trial made a post eight times slower to suspect a mast, and stopped all suspicion on a crowded modem. It left 5.0% missing, and no suspicion at all left 5.2%.
So there was little to win, and only one verdict matters: a post suspects a mast whose tasks are slow, forgets every trail through it, and floods its modem with lookups.

But readings come through that mast all the while, and the post checks their seals. The manual already gives a node that discards only some messages ten minutes in place of two. So another node's
new message now restarts the two minutes. It clears no suspect, and no other wait has changed. A task that a mast holds for ten minutes still starts the flood, as it does in seed 616.

## On seeds that were not tuned on

These are whole runs, one of each, of 0.7.0 and the final code. Each generator's seeds count from 2000. There was no time for more, nor to take each change out again on these seeds.

| workloads | collapses | every promise kept | in 30 s | wait, s | kB on air |
| --- | --- | --- | --- | --- | --- |
| 12 sprawls of `wide.py` | 3, then 0 | 0, then 0 | 80%, then 90% | 28, then 12 | 7,818, then 5,463 |
| 16 of `light.py` | none | 14 and 14 | 99% and 99% | 0.9 and 0.9 | 361 and 363 |
| 10 of `carried.py` | none | 9 and 9 | 84% and 85% | 2.8 and 2.8 | 540 and 542 |

No sprawl was worse by more than a second of mean wait. With a trial build, 12 seeds each of `busy.py` and `carried.py` from 1000 had two collapses and two other broken promises, as 0.7.0 had.
Those meshes have no masts, and nothing here helps them.

## What it costs

- **A dead parent is noticed later on a busy channel,** after about a minute in place of seconds. In seed 5000000447 a truck's post burns in its first minute, and the second copy of a cancellation
  is then late at 17 of 20 timings, from one. Of 500 unused seeds on second copies, 106 are late, against 102. That includes the two fixes to second copies, which alone should have lowered it.
- **A truck that drives off.** In six short sprawls whose first mast leaves, 78% of messages were in time, against 80%. Two of those, at four further timings, gave 70% against 68%.
  In twelve strips along which a truck drives, with contacts of 50 to 400 s, the wait fell from 355 to 313 s, and missing rose from 10.0% to 10.6%. The worst went from 3% to 10%. These were trial builds.

## What failed

- **No tables wherever a post is in reach,** as the trial had it. A task took over 30 s to find a sleeper 20 hops off, and an order's receipts got in its way. Worse, a sensor took its link to
  the post for narrow while the post did not. The post then believed that it knew the island whole, never looked up a leaf, and its tasks waited for good in seed 20000000179.
  The same could happen in 0.7.0 to a sensor that hears 32 nodes beside a hub that hears fewer.
- **The allowance for other links on a quiet channel.** On a road of fading links (`light.py` 135), the wait rose from 74 to 90 s. Hence its bound by the load.
- **Counting a lucky meeting's setbacks against every join** slowed a lossy chain that needed the link. They count only against needless ones.
- **Joining a standing truck only for a better route** gained nothing: 66 s against 60.
- **Slower news of a file's supply on a busy channel, with a rule against loops,** gained nothing: 95 s against 89.
- **Ever rarer queries from a post behind a line** gave 86 s against 89, and 84 against 85.

`experiments/rough-ground-switches.patch` has these.

## What is left

The densest sprawls, such as 406 and 616, still fall behind in short runs, and lack 6% to 43% of their messages. A hop of one reading takes several datagrams there, and half of all frames are knocks.

A file's suppliers still count to infinity. A supplier that is only slow is taken for silent, its customers take each other, and their costs climb by one hop for each exchange.
Seed 616 sends 7,222 such records. With no such verdict at all, airtime fell by 4%.
