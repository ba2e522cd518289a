# Where the time goes at full size

The main job has two forms: the whole fleet's day of patrols on modems, and the whole fleet's heal. This is the account of both, from
`experiments/where_time_goes.py`. Each figure is one run, on a seed that nothing was tuned on.

## The question for another machine

Where do the waits of the whole fleet go? The development machine cannot say while it builds and tests: the day needs an hour of it, and
4,162 real processes that are starved of processors measure only the starving. One idle virtual machine of 32 cores (AMD EPYC, 7,500 syncs a
second) was enough. The builds are of the dev profile, which is optimised and keeps its assertions.

With rounds as the only link on modems, the questions are what the whole fleet's day then gives, how many sensors a cell holds for an hour, and whether
20,000 unused seeds lose a message. These need about an hour of 32 idle cores, and the development machine has none to spare. One machine is enough.

After the changes to rounds, to bridges and to copy pressure, the question is what they gain at full size, and whether the copy explosion now keeps its
promises in `sim` and on real processes. The same one machine serves.

## The table

These are runs of 313f14ce, and times are in seconds. The day is `frugal-fleet` (seed 91001) in `sim`, since it lasts for 130 minutes. The heal is
`scenarios/fleet-heal.toml` (seed 91002) on 4,162 real processes. A "machine" is a node, and in the heal a source has finished when the last of its 240 readings is in.

| job and phase | half | 90% | 99% | last | the limit |
| --- | --- | --- | --- | --- | --- |
| **day, contention:** a reading's wait | 416 | 1,306 | 2,979 | 5,167 | 145; 718; 1,879; 5,023 |
| that wait over its own floor | 151 | 773 | 2,148 | 4,173 | 0 |
| a task's wait; 125 of 1,815 expire that could have run | 272 | 1,621 | 3,178 | 3,600 | 158; 765; 1,546; 3,479 |
| that wait over its own floor | 25 | 925 | 2,158 | 3,485 | 0 |
| **day, rounds:** a reading's wait over its floor | 209 | 964 | 2,610 | 4,116 | 0 |
| a task's; 188 expire | 76 | 1,139 | 2,634 | 3,485 | 0 |
| **heal:** a source's first reading is in | 7.2 | 20.5 | 25.0 | 27.6 | under 1 |
| its last is in | 17.5 | 27.5 | 29.6 | 29.7 | 10.8 for the last |
| the same in `sim`, where processors and disks are free | 12.5 | 22.5 | 24.3 | 24.4 | 10.8 |
| the same on 0.6.0 | 20.0 | 31.7 | 32.7 | 32.8 | 10.8 |
| a task's wait over its floor during the heal | 0.8 | 1.5 | 2.7 | 5.6 | 0 |

**How the limits are counted.** For the day it is the *floor*: flooding with foresight and endless bandwidth, so no real design reaches it.
For the heal it is the least time in which the links that are up carry the bare bodies, with every radio always busy, as a linear
programme over all routes. The rule that a radio is at most 90% busy, and framing, raise that to about 13 s.

So a typical reading takes 2.9 times its floor, the slowest 1% take 1.6 times theirs, and the heal takes 2.7 times its limit. Two more runs of the heal
took 31.5 s with no sampling, and 36.8 s beside the analysis of the day. In each, 1% of datagrams left the emulator about 100 ms late.

| percent of the time | sending | receiving | silenced | idle | the busiest one's radio | computing | queued for a processor | on disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **day,** the hour of traffic: drones' field radios | 8.1 | 19.3 | 2.3 | 70.4 | 41 | | | |
| trucks' | 5.9 | 14.1 | 1.4 | 78.6 | 37 | | | |
| posts' | 6.7 | 10.2 | 0.8 | 82.4 | 28 | | | |
| sensors' | 1.3 | 5.4 | 0.2 | 93.2 | 29 | | | |
| every trunk radio | 0.1 | 0.1 | 0.2 | 99.6 | 1.4 | | | |
| **heal,** up to the 90%: posts' trunks | 0.3 | 7.7 | | 92.0 | 51 | 7.3, at most 34 | 0.6 | 3.3, at most 18 |
| trucks' trunks | 2.8 | 2.3 | | 94.9 | 80 | 1.4, at most 17 | 0.1 | 0.2, at most 4 |
| sensors | 0.04 | 0.1 | | 99.8 | 6 | 0.05 | 0.02 | 0.01 |

Radios are measured by the emulator, in whole windows of 10 s. Processors are measured from each thread's `schedstat`, and disks by sampling the threads' states each second. The simulator gives
processors no time, and a commit 1 ms. Rounds use the day's radios within four points of contention.

## Why the last were last

**In the day they mostly wait, and for each other.** No radio is half busy over the hour. The slowest 1% of readings come from only 107 of the 4,000 sensors.
For 93% of them, the floor's journey crosses sensors from one hub to another, and for 77% it uses the first 15 s of a contact. The same holds for 16 and 11 of the 19
slowest tasks. A load must cross such a *bridge* within the minute for which it stands, so what counts is how soon a bridge is noticed, and how fast it then runs.

Only about a ninth of the 2,534 MB on air are readings. Beacons and other broadcasts take 698 MB, lookups 94, manifests and summaries 146, notices 77, and offers, answers and queries 84. Under rounds, a
fifth as many bytes cross bridges as under contention, which is why rounds lose here.

**In the heal it is one truck's radio, and the tail is short.** Only 2.2 s lie between the 90% and the last. Two of the 12 posts take the whole backlog, and neither is more than a third busy computing.
The busiest truck's trunk is 80% busy. We infer that routes converge on it, since each source's readings follow its one cheapest route, and the
mean truck is 5% busy. The linear programme spreads the same load over parallel trucks. The last tenth of the sources are all behind one post, and are 6.3 hops
from it where the rest are 5.1. Real processors, disks and the emulator add 5 s to the simulator's 24.

## After the changes

These are runs of 23580ab3 on the same day and machine. Rounds had been mended in many places, and a carrier's load now [crosses sensors](what-crosses-sensors.md) at once.
The heal was not played again, since no change was aimed at it.

| wait over the floor | mean | half | 90% | 99% | last | tasks that expire | MB on air |
| --- | --- | --- | --- | --- | --- | --- | --- |
| contention: readings | 279, from 292 | 144 | 740 | 1,792, from 2,148 | 3,976 | | 2,409, from 2,534 |
| tasks | 229, from 243 | 20 | 866 | 2,160, from 2,158 | 3,485 | 119, from 125 | |
| rounds: readings | 283, from 385 | 145 | 756 | 2,060, from 2,610 | 3,740 | | 2,820, from 2,699 |
| tasks | 243, from 335 | 33 | 902 | 2,103, from 2,634 | 3,485 | 143, from 188 | |

Drones' field radios are still idle for 73% of the time under contention, and 67% under rounds. Under contention, 90% of the slowest 1% of readings still needed a bridge.
**So the day has hardly moved.** What stands in the way is that the floor picks with foresight the one sensor, and the one minute, through which a load could cross. A chain of sensors carries about 600 bytes a second,
so a load of 1,000 readings needs all of that minute, and no design that was tried can afford to try every such bridge.

| on the same machine | 0.6.0 | now |
| --- | --- | --- |
| `scenarios/copy-pressure.toml`, seeds 9301 to 9310: those that keep every promise | 1 | 7 |
| late readings on all ten, and on the worst | 6,360; 2,210 | 1,660; 1,316 on seed 9310, where 0.6.0 has 824 |
| seed 9302 on real processes | not played | every promise is kept |
| `frugal-storm`, seed 9301: the last of the backlog, s | 1,268 | 1,273 under contention, and 1,521 under rounds |
| its late tasks | 16 | 16, and 67 under rounds |

## What follows

- The day needs other coordination, not faster radios or processors: quicker and faster bridges, and less talk on them.
- The heal needs its backlog spread over routes of nearly equal cost. A faster node would gain 5 s at most.
