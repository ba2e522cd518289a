# A carrier's pass over modems

## The problem

On `frugal-day` the p99 over the floor was 1,070 to 1,570 s for readings and 900 to 1,690 s for tasks (seeds 1 to 4), with tasks late on connected paths. The targets are 400 s and 100 s.
**Both are still missed by far.** The changes below removed the late tasks on the seeds that were tuned on, but only a third of them on others. They move the p99s little.

## The bounds

A model with endless bandwidth and steps of 4 s gave this p99 over the floor, in s, for each rule of who keeps copies (seeds 1 to 4):

| who keeps copies | readings | tasks |
| --- | --- | --- |
| the source's island, and hubs that share a trunk | 656; 832; 452; 756 | 740; 1,096; 1,052; 1,232 |
| and hubs swap everything through any number of sensors | 312; 832; 152; 568 | 380; 600; 724; 472 |
| and islands of four or more keep everything | 28; 832; 0; 32 | 0; 220; 0; 0 |

So the targets need nearly every message to be left on nearly every island. A loaded carrier has some 100 kB, and a pass lasts about 80 s, in which the island must also hand over its own.
Some of the tasks that set the p99 had their only quick journey along seven flapping hops, which were all up for 2 to 12 s.

## What the slow messages waited for

Each stored copy and each meeting was logged. For every slow message we found the last second at which one of its holders could still have been on time, and the path that it missed.

| found | change |
| --- | --- |
| A drone hears about ten sensors, which counted as a crowd. A quarter of its contacts were met after 17 to 34 s, and 9 to 15% never | A sensor calls any carrier that could meet all whom it hears within 5 s. Nine in ten are now met within 6 to 9 s |
| Under load, a sensor took over 30 s to give up a carrier that had left, and tasks waited there | Where an end can move, four silent tries over 4 s end the meeting |
| A carrier with a route of 11 hops asked the island beneath it to hold its readings, and flew off without them | A passing carrier holds no readings that come by modem |
| It poured its load into that route, or left it as copies on the first sensor. Those copies then needed custody, queries and receipts of their own | A heavy load waits up to 55 s for its route to last, and is not left on islands |
| A new route first carried what earlier carriers had taken | That waits 40 s for the island's first copies |
| Notices of tasks chased their copies across islands, at 190 bytes each, for 0.75 MB in half an hour | Over a modem they go only to the issuer, for 0.14 MB. Summaries leave them out too, and fell from 0.8 to 0.56 MB |

The two waits apply only to a node that has had a quick route or a carrier in the last half hour. Without that condition, a ferry whose passes are all brief would never deliver.
A moving carrier also skips the lookups for its spare tasks. That changed nothing on 250 nodes, where the post starts half of the lookups, and was not measured by itself on more.

## What each part gains

These are half an hour of traffic on seeds 1 to 4, which were tuned on. *Tail* is the mean over the floor of the slowest 4%, in s. The p99 moves in steps of one missed carrier, and chance alone moves the tail by about 60 s.
*Late* counts tasks and receipts in all four runs.

| | readings: mean; tail | tasks: mean; tail | MB | late |
| --- | --- | --- | --- | --- |
| before the link sent bursts | 202 | 104 | 41 | 14 |
| the same, with prompt meetings alone | 191 | 116 | 44 | 27 |
| with bursts | 188; 1,036 | 84; 997 | 41 | 5 |
| **as kept, but with copies still left on islands** | 180; 1,000 | 63; 799 | 38 | 0 |
| the best trial, with every switch that seemed to help | 166; 856 | 60; 751 | 36 | 0 |
| that, with no wait for a route to last | 180; 975 | 66; 794 | 42 | 3 |
| that, with no copies beside a slow route | 172; 899 | 61; 807 | 37 | 5 |
| that, with the old lookups, summaries and window | 176; 965 | 63; 798 | 38 | 3 |
| that, with lesser adverts as often as before | 171; 908 | 60; 736 | 37 | 0 |
| that, with tasks copied only when they have no route | 172; 923 | 57; 746 | 36 | 2 |

The best trial had two rules that are unsafe. Its loads always waited, and its sensors sent no lookup toward a neighbour that advertised no hub, though a third carrier can be hidden there.

## On unused seeds

These are whole runs of seeds 40001 to 40005. The difference includes the link's bursts, which came at the same time.

| | at 1017b966 | at 490d926a |
| --- | --- | --- |
| readings' p99 over the floor, s | 1,263; 1,845; 1,625; 2,108; 1,350 | 1,347; 1,470; 1,613; 1,288; 1,112 |
| tasks' | 1,350; 1,136; 1,156; 1,290; 1,064 | 1,384; 1,137; 1,006; 1,081; 1,062 |
| tasks late | 19; 26; 31; 3; 36 | 26; 25; 18; 0; 7 |
| bytes a message and hop | 881; 983; 781; 572; 733 | 1,134; 981; 739; 566; 707 |

Four half-length runs were too few to tune on: they had far fewer late tasks to begin with. We did not trace why these are late, or why seed 40001 takes more air.

## What failed, and wrong guesses

[carriers-on-modems.patch](../experiments/carriers-on-modems.patch) has the switches.

- **I expected slow meetings to be the cause.** Mended alone, they gained 11 s in the mean and doubled the late tasks, since more neighbours bring more gossip.
- **Neither class is the other's bound.** With no tasks, and before the bursts, the readings' p99 was still 860 to 1,110 s. With no readings, the tasks' was 640 to 1,100 s.
- **Depots gained nothing,** even with no readings on air. Their stock crosses several hops at a few hundred bytes a second, within the budget for talk. With only young tasks on larger islands, 10 were late.
- **More copies of readings** from hub to hub, or of old ones on islands, moved the tail by no more than chance, for up to a third more air.
- **Hiding a carrier's route to the post** from each sensor for 50 s left islands calmer, and took the readings' tail from 903 to 940 s. Brief routes do deliver.

## What is left

About two fifths of a reading's bytes on a carrier's links are not the reading. We believe most of that is patterns, which cross again in every meeting.
Hubs cannot hear each other on this radio, so two that serve one island lose about half of their frames. A carrier that broadcast its tasks would stock every sensor in earshot for the price of one.
