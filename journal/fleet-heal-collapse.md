# Why the whole fleet's heal collapsed on real processes

`scenarios/fleet-heal.toml` runs as 4,162 processes on four machines of eight cores, with the emulator on a fifth. In `sim` it
drained in 24 s on every build below.

| build | machines A: datagrams; drain | machines B, whose emulator has four cores |
| --- | --- | --- |
| 3532528 | 4.3 million; 26 s | 3.1 million; 25 s |
| 1da2c68 | | 42 million; **never**, with an emulator of eight cores |
| 5905029 | 39 million; **never**. Also never with the emulator of B | |
| the same, abandoning no stalled link | 40 million; **never** | 6.8 million; 35 s |
| 5dbc41a, which backs off after a false alarm | 40 million; **never** | 8.6 million; 44 s |
| the same, without the change to refreshes in 64d8035 | 41 million; **137 s** | |

In a collapse the nodes use 18 cores where 3 are usual, the mean datagram is about 100 bytes, and two thirds of the readings are still waiting 150 s after the
heal. Nothing is lost or repeated. Heal storms of 1,000 processes show no sign of it.

## A wrong guess

I blamed [abandoning stalled links](stalls-and-trails.md), since congestion looks like a stall and each parting changes routes. `sim` seemed to agree, with a
quarter of all datagrams lost:

| | MB | drain, s |
| --- | --- | --- |
| 3532528 | 837 | 30 |
| 5905029 | 1,608 | 46 |
| never abandon | 900 | 32 |
| **none for 10 minutes after a false alarm**, which is kept | 882 | 39 |
| and only by a carrier that has just met someone new | 972 | 35, and a flight along sensors fails its test |

That was a real fault, but not this one. My first comparison on real processes changed the build and the machines together, and only crossing them showed that.

A second guess, from reading alone, was that planning left too many trails. It left one for each flow and neighbour, as before.

## Counting

We had planned to bisect. Counting each kind of record in every process, five seconds at a time, took one run:

| 5 s from the heal at | datagrams | meetings ended | searches | trails |
| --- | --- | --- | --- | --- |
| 0 s, in `sim` | 0.3 million | 0 | 3,000 | 84,000 |
| 0 s | 1.2 million | 1,281 | 0.6 million | 98,000 |
| 5 s | 1.2 million | 7,434 | 3.9 million | 88,000 |
| 10 s | 0.9 million | 691 | 8.3 million | 0.3 million |
| 40 s | 1.0 million | 3,401 | 2.4 million | 1.1 million |

The machines carry about 250,000 datagrams a second between them. The 500 tasks are accepted over a longer time than in `sim`, and searches for them
went past the hubs into the sensors. Later counts put one such search at 12,000 records before the heal and about 15,000 after it, so there were some 40. That overloaded the machines, so meetings ended and trails broke. Every node that held a task then searched the whole mesh
for itself, and the overload never ended.

So the trigger belongs to the test machines, which `sim` does not model, but the feedback belongs to the product. Floods were limited to 2% of each *link*, which on a sensor with eight is a third
of its radio. `sim` shows it once something else pulls the trigger. We added four-second bursts of 90% loss everywhere after the heal ("jam"), and the old build did not finish in seven minutes.

## What was changed

The other two variants issue the tasks before the heal ("early"), and add to the jam radios of 100 kbit/s ("slow"). Figures are thousands of records over the whole run, in `sim`.
"Quarter" is the same scenario on 1,042 nodes.

| change | measured on | before | after |
| --- | --- | --- | --- |
| Searches of the whole mesh are rationed: every node hears them all, so each can keep the count | quarter jam, searches | 1,778 | 309 |
| A roll call keeps to the hubs for 2 s | jam: trails; datagrams | 9,654; 17,645 | 3,578; 10,604 |
| Answers to calls go on together, 60 ms apart | early, trails | 8,260 | 720 |
| A flood's age counts its wait in the queue | quarter slow | over 100 s to simulate | 70 s |
| A search cannot withdraw a trail that is newer than itself, and only its first or a better answer goes back | quarter slow: withdrawals; answers | 398; 90 | 167; 29 |
| A hub that stays put stocks no depots | quarter early, MB | 274 | 125 |

The ration and the hubs' head start were enough for one real run, and we took that for the cure. The rest came from the variants, each of which showed a storm that nobody had asked for. In "slow", calls went on for 40 s with no
caller, because an echo that had waited in a queue looked younger than the call that was answered. In "early", every sensor that was lowest among its 32 nearest had become a depot, and all of them asked about all
their tasks at the heal.

On ordinary days none of this shows. On four seeds of fire-day, bytes were 619 MB before and 617 after, the readings' ratio 1.117 and 1.108, and the tasks' 1.009 and 1.013. The last is the depots' doing: on fire-day seed 103, which was not used here, the tasks' p99 over the floor went from 421 s to 656.

| not chosen | result |
| --- | --- |
| Answers 200 ms apart | 20% fewer datagrams in quarter slow, but they no longer overtake their calls: in jam, calls rose from 710 to 1,651 |
| One search a second, three at once | 17% fewer datagrams in quarter slow. A fleet of 4,000 issues half a task a second, so that leaves too little |
| Answers only to those that asked | On paper: a second caller's wave stops where it meets the first, and telling the two apart needs a name for each caller, which ends the merging |

## It was not the cure

With all of that, two of the next three real runs collapsed. A burst of 16 searches was still near what the machines could carry, so a search now counts once for every three posts in reach, which
makes the burst 4 here. That cut the searches at the heal from about 300,000 records to 60,000. Then:

| build | runs | collapsed |
| --- | --- | --- |
| the smaller burst | 6, on three sets of machines | 4 |
| the same with counters, on a 130 s cut of the scenario | 3 | 0 |
| and hubs that take 40 s to settle and ignore old neighbours met again; in two runs, also the 1.5 s hold below | 4 | 1 of those two, from the start, before the heal |
| 5c0bad4, whose routing is that of the first row | 6, on two of those sets | 0 |

We cannot say why the first and last rows differ, and do not claim that the collapse is gone. The run that collapsed from the start shows that searches are not needed for it: there, refreshes and adverts kept the machines full.
Starting 4,162 nodes at once already ends thousands of meetings. A truck that meets its neighbours again after its first 15 s believes that it is roaming, and leaves copies on them. That is the likely
reason that good runs put between 0.55 and 2.1 GB on air, where `sim` puts 0.47. The third row tried to stop that, in too few runs to judge.

## What is left

"Early" still overloads the same machines, from the answers to 500 calls that had reached every sensor. It then stays overloaded: a ninth of the readings had arrived after 70 s. In `sim` it drains in 25 s. Nodes do not slow their gossip when many meetings end together, and that is what to try next. No node can know that its radios
share a bottleneck with 4,000 others, and real radios do not. Holding answers for 1.5 s where they leave the hubs halved the trails in `sim`, from 687 to 366. The real run still did not recover, with two fifths delivered, so that is not done.

## With lookups that end by name

The cause was floods that outlived their makers; see [lookups-by-name.md](lookups-by-name.md). With those mended and the new link, "early" drained on real processes in 35 s, with
3.9 million datagrams where a collapse had 40 million. That is one run. The second collapse, of greetings and probes under a limit on datagrams, is [still there](measured-radios.md).
