# Figures that a reader can run

## The problem

A pilot user tried to check the manual's figures, and could not. They came from the reference workloads' generators and judge, which are not in the
repository. Half of the page was also of 0.2.0 to 0.5.0, and all that it said of modems was of an engine that has been deleted.

## The options

| option | for | against |
| --- | --- | --- |
| Copy the generators and the judge in | The figures stay comparable. | The judge is an outside check, and stops being one once the product owns it. |
| Ship compiled workloads | The same, with `sim`'s own summary. | One seed of the fleet is tens of MB, and nobody can read or vary it. |
| **Write scenarios, and read `sim`'s records** | A reader can open each one, and put in their own radio. | They are other meshes, so a figure cannot be set beside an older one. |

`benchmarks/` takes the last. A scenario keeps the target of the reference workload that has its size and radio, and has none otherwise. So the order for 240 sensors has no target, since 20 s
was set for 961. **A target that is met in a scenario says nothing of the reference workload,** whose last figures are below.

## What went wrong on the way

- **The first `sector` had no masts.** Its readings' p99 was 47 s against a target of 1 s, and a file of 500 kB never reached all. Contention gave 20 s, and no file either. The
  target's workload has nine parked carriers with a fast radio. With eight masts the p99 is 0.7 s. The scenario was changed after its result was seen, so the table keeps a row with no masts.
- **The search for a cell's capacity first walked up and down a ladder of sizes.** One camp of 500 took over 14 minutes on a core, and each step waited for the last. Each cell now plays a
  few fixed sizes at once, and the quick camp stops at 400.
- **Half an hour of readings flatters a cell.** It halved the cost, but a quick grid of 500 passed it, and fails in an hour. All cells send for an hour.
- **The fault search's own tally calls a refusal or a late second copy "a loss or a wrong answer".** The table names each symptom instead.

## The figures that left the manual

They are as they stood before rounds became the only engine.

### Sensors for one post

Rounds and contention, on one seed:

| radio | the sensors | rounds | the default engine |
| --- | --- | --- | --- |
| LoRa, 5.5 kbit/s | hear only the post | 150 | 24 |
| | the same, with 20 ms of jitter, and with 400 ms | 120, and 24 | not measured, and under 24 |
| | the same, at a duty cycle of 10%, and of 1% | 120, and 15 | 24, and 3 |
| | all hear each other | 150 | 44 |
| | stand on a grid within two hops of the post | 65 | 36 |
| sub-GHz, 50 kbit/s | hear only the post | 900 | 200 |
| | the same, at 1% | 230 | 28 |
| | all hear each other | over 250 | 250 |
| | stand on a grid within two hops of the post | over 250 | 250 |

Contention, with the p99 in brackets:

| radio | the sensors | with no duty cycle | at 10% | at 1% |
| --- | --- | --- | --- | --- |
| LoRa, 3 kbit/s | stand on a grid within two hops of the post | 20 (20 s) | 16 (10 s) | 1 (0.3 s) |
| | all hear each other | 20 (13 s) | 16 (14 s) | 1 (0.3 s) |
| | hear only the post | 16 (25 s) | 16 (25 s) | 1 (0.3 s) |
| LoRa, 5.5 kbit/s | stand on a grid within two hops of the post | 36 (13 s) | 36 (19 s) | 3 (0.6 s) |
| | all hear each other | 44 (27 s) | 30 (14 s) | 3 (0.7 s) |
| | hear only the post | 24 (24 s) | 24 (28 s) | 3 (0.7 s) |
| sub-GHz, 50 kbit/s | stand on a grid within two hops of the post | 250 (4 s) | 160 (0.7 s) | 32 (8 s) |
| | all hear each other | 250 (5 s) | 160 (1 s) | 28 (0.2 s) |
| | hear only the post | 200 (6 s) | 160 (4 s) | 28 (0.9 s) |

### The other figures

The figures are of release 0.6.0, except where the text or the row names an earlier release. Those have not been measured again, and may have changed.

Workload figures are the reference judge's, from `sim`, as the mean and the worst of seeds 60001 to 60005, on which nothing was tuned.

- *Floor* is the least wait that the contacts allow, with foresight and endless bandwidth. A wait is the p99 over the floor, and in a drain the p99 after the first 5 s.
- *Ratio* is mean wait over mean floor, *drain* is the time to clear a backlog over its floor, and *bytes* are those on air for each payload byte and hop.
- A **bold** mean misses its target.

```sh
make.py NAME workload --seed N
embermesh sim workload --out record     # or run
judge.py workload record
```

### Real radios

| workload | figure | target | mean; worst |
| --- | --- | --- | --- |
| camp | tasks, s | 3 | 1.95; 4.69 |
|  | readings, s | 5 | 3.29; 4.52 |
|  | bytes | 3 | 2.19; 2.31 |
|  | busiest channel | 0.9 | 0.65; 0.93 |
| staging | tasks, s | 15 | **27; 31** |
|  | readings, s | 50 | **83; 86** |
|  | bytes | 4 | **5.05; 5.27** |
| fringe | drain | 1.4 | **1.66; 1.83** |
|  | tasks, s | 1 | 0.62; 1.01 |
|  | fresh readings, s | 3 | **11.3; 15.9** |
|  | bytes | 1.5 | **1.77; 1.92** |
| overrated | tasks, s | 3 | 2.63; 4.44 |
|  | readings, s | 5 | 3.14; 8.86 |
|  | the last file is in by, s | 160 | 92; 160 |
| echo | tasks, s | 22 | **37; 46** |
|  | readings, s | 14 | **25; 26** |
|  | bytes | 3.2 | **6.07; 6.12** |
| satellite | drain | 1.42 | **1.72; 1.74** |
|  | tasks, s | 1.5 | **2.28; 2.95** |
|  | fresh readings, s | 3 | **3.43; 3.95** |
| real-storm | drain | 1.35 | **1.47; 1.66** |
|  | tasks, s | 1 | **1.31; 1.45** |
|  | fresh readings, s | 3 | 2.49; 3.03 |
|  | bytes | 1.35 | 1.16; 1.23 |
| joined-day, in 0.5.0 | tasks, s | 5 | 4.67; 5.01 |
|  | readings, s | 15 | **21; 27** |
|  | bytes | 3 | **4.54; 4.81** |

The judge finds nothing broken on these. In satellite and real-storm, it excuses readings that miss the 30 s as over capacity.
Once drained, a node sends 1.4 to 4.0 bytes a second, against a target of 5. On joined-day in 0.5.0, it sent **5.3**.

| workload | what bounds its misses, as traced in 0.3.0 |
| --- | --- |
| staging | Readings, tasks, beacons and handshakes alone need about 57 s of the post's radio. |
| fringe | The post's radio is 88% busy, and poor links must first be tried. |
| echo | The farthest nodes need 6 s for a route and 5 s of hops. Frames are repeated early, to save round trips. |
| satellite | Framing, receipts and an 8 s start allow a drain of about 1.6. |
| real-storm | One shared trunk channel is full while others have room. |
| joined-day | Backlogs drain over 15 to 20 shared hops, and forwarding alone takes 2.5 bytes. |

### Narrow radios

These workloads use modems whose frames collide, and packed weather readings. Here and in the next three sections, the
seeds are 70001 to 70005. Each cell has the mean, the worst and then the target.

| workload | readings' p99, s | tasks' p99, s | bytes a message and hop | messages that missed the 30 s |
| --- | --- | --- | --- | --- |
| `lora-valley` | **19.4**; 24.8 (8) | 8.4; 12.9 (10) | 92; 98 (110) | **22**; 33 (0) |
| `quiet-night` | 13.0; 18.0 (20) | 17.2; 18.2 (20) | 104; 108 | **14**; 47 (0) |
| `quiet-night` without sleep, in 0.5.0, seeds from 60001 | 0.94; 1.43 (1) | **3.1**; 4.5 (2) | 84 (95) | 0 |
| `order` without its group, in 0.5.0, seeds from 60001 | **5.0**; 6.2 (2) | 2.9; 5.7 (3) | **113** (110) | 0 |

In `quiet-night` the median sensor is awake for 9.2% of the time, against a target of 10%. The busiest is awake for
**35.6%**, and 43% at worst, against 35%. The group's task in `order` reaches its last member in 16.4 s, and the last
receipt is back in 35 s, against targets of 20 and 45. The worst seeds take 20.0 and 42 s.

### Drivers on stand-ins

`experiments/modem_valley.py` runs 24 real processes on a grid within two hops of a post, on `lora-sf9-500` with 3% loss. Each
sensor sends a reading every 30 s, beside a few alerts and tasks. After four minutes come a jam of 20 s, a reset of the post's
modem and a relay's kill. The table gives the median and the worst wait in seconds, on two seeds for contention and one for rounds, on a machine with more than twice as
much work as cores. Every message of these runs arrived once, and tasks in order. **Only rounds on the two prompt modems had everything in within 90 s.**

| driver | engine | while calm | from 20 s before the jam |
| --- | --- | --- | --- |
| `sx1262` | `contention` | 1.6 and 8; 1.6 and 8 | 23 and 145; 47 and 163 |
| `meshcore` | `contention` | 2.1 and 6; 1.6 and 8 | 61 and 173; 38 and 165 |
| `rnode` | `contention` | 8.6 and 120; **40 and 414** | 19 and 154; 176 and 324 |
| `sx1262` | `rounds` | 3.1 and 11 | 5.8 and 51 |
| `meshcore` | `rounds` | 3.6 and 11 | 10 and 55 |
| `rnode` | `rounds` | 12 and 55 | **53 and 194** |

### A day of patrols on modems

In `frugal-day`, nine carriers serve 240 sensors on modems of 50 kbit/s. Under 0.5.0, the p99 over the floor is **1,662 s** for
readings and **941 s** for tasks, against targets of 400 and 100. The worst seeds give 3,048 and 1,441. Up to 11 tasks
miss the 30 s.

`frugal-fleet` is the same with all 4,162 nodes. These are runs of 0.7.0 on seed 91001. All 528,000 readings arrive, and 1,815 of the 2,000 tasks could.

| engine | readings over the floor: mean and p99, s | the same for tasks | tasks that expire though they could have run | tasks that miss the 30 s |
| --- | --- | --- | --- | --- |
| `contention` | **279; 1,792** | **229; 2,160** | **119** | **3** |
| `rounds` | **283; 2,060** | **243; 2,103** | **143** | **10** |
| the target | 120; 800 | 150; 1,000 | 40 | 0 |

### A drone's pass

In the simulator, 100 sensors on a grid each hold an hour of short readings, and a drone hears them all for 60 s at 50 kbit/s with 5% loss. On three seeds it
collects 3,825 to 4,266 readings with [rounds](../docs/radios.md), and 266 to 607 by contention. The channel could carry about 5,400, and the target is 5,000.

### A backlog on modems

These figures are of 0.5.0.

In `frugal-storm`, 800 nodes rejoin with two hours of readings each, on modems of 50 kbit/s. The floor is the time that
the unpacked bytes need at the full rate. The drain takes 0.49 of it, and 0.57 at worst, against a target of 0.5.

A valley of 24 sensors that is offered about ten times what it carries delivers no less than at lighter loads. Tasks then take up to 6 s at 50 kbit/s, but about 30 s on LoRa, and sometimes more.
New readings stay late until the backlog has gone, which on LoRa can take longer than the overload did.

### A file for a group

In `firmware`, 500 kB go to 240 sensors on modems of 50 kbit/s whose frames collide. The last has it
after **1,150 s**, and 1,304 s at worst, against a target of 1,000. Over the whole run, the p99 is 10.8 s for readings and 4.3 s for tasks, and 14.6 and 6.4 s at worst.

Under 0.5.0, in a sixth of `scenarios/fleet.toml`, with 667 sensors and 25 carriers, 2 MB reached half of the sensors in about 7 minutes and all of them in 32. The whole fleet has not been simulated to the end.

### Overload

![Goodput and the tasks' wait against offered load, and control's share against the crowd](cliff.png)

`experiments/cliff.py`, seed 60001, with 49 nodes on one shared 250 kbit/s channel. The target is 80% of the peak, at up to ten times the channel's rate.

| | peak, readings a second | least once the channel is full | tasks' worst p99 |
| --- | --- | --- | --- |
| all in earshot | 72, at ten times the rate | 67 | 1.6 s |
| up to three hops | 39.5, at half the rate | 38 | 7.2 s |

Idle control takes 0.2% of that channel for 2 nodes, 2.1% for 50 and 4.3% for 200, against a target of 10%.

| case | result |
| --- | --- |
| `scenarios/heal-storm.toml` | It drains in 51 to 61 s on seeds 60001 to 60005, with every promise kept. |
| `scenarios/copy-pressure.toml`, on 0.7.0 | Of seeds 9301 to 9310, seven keep every promise. **In the others, 48, 296 and 1,316 of the 24,000 readings miss the 30 s.** Under 0.6.0 one seed does, and the others have 65 to 2,210 late readings. Seed 9302 also keeps every promise on real processes. |
| the fault search's [overloads](../docs/internals/simulator.md), 80 seeds from 2000007000 | **3 do not recover in 60 s**, and in 2 of those some readings have still not arrived at the end of the case. In a fourth, a source with room refuses a reading for 45 s. |

### Ideal radios

| workload | figure | target | mean; worst |
| --- | --- | --- | --- |
| heal-storm | drain | 1.3 | **1.31; 1.44** |
|  | tasks, s | 0.5 | **0.64; 0.88** |
|  | fresh readings, s | 3 | 1.30; 1.33 |
|  | bytes | 1.35 | 1.13; 1.13 |
| heal-narrow | drain | 1.4 | 1.36; 1.36 |
|  | tasks, s | 1 | 0.52; 0.63 |
| flap | the last file is in by, s | 275 | **280; 282** |
|  | tasks, s | 2 | 0.27; 0.31 |

The judge finds nothing broken. A radio may be only 90% busy and frames cost 7%, so no drain can be much under 1.2 times its floor once the bottleneck is full. Lower figures come
from islands that drain to their carriers before the heal. Perfect scheduling would finish flap in about 265 s; neighbours take turns with no common schedule.

### Days of patrols

These figures are of 0.5.0.

| workload | figure | target | mean; worst |
| --- | --- | --- | --- |
| fire-day | readings, s | 250 | **375; 539** |
|  | readings' ratio | 1.05 | **1.05; 1.08** |
|  | tasks, s | 60 | 46; 186 |
|  | bytes | 6 | **6.04; 7.26** |
| real-day | readings, s | 300 | **441; 614** |
|  | readings' ratio | 1.06 | **1.08; 1.10** |
|  | tasks, s | 60 | **126; 220** |
|  | bytes | 6 | **6.31; 7.68** |
| slow-day | readings' ratio | 1.35 | **1.51; 1.64** |
|  | tasks, s | 400 | **1,078; 1,893** |
|  | bytes | 6 | 3.58; 4.05 |

The judge finds nothing broken, but on two slow-day seeds 964 and 1,747 readings are still on their way at the end. One seed's p99 is a few events, so small differences are chance.
Bytes bound the readings' waits, since more copies would shorten them. The floor also counts no bandwidth: a carrier may bring thousands of readings to a path that lasts
8 s and passes 150 a second. `sim` takes about 160 s for fire-day on one core. [Routing compared](../docs/internals/routing-compared.md) has the classic schemes.

### Scale

`scenarios/fleet-heal.toml` runs as 4,162 real processes, and the floor on its drain is 10.8 s. On one idle machine of 32
cores, 0.7.0 drains seed 91002 in **29.6 and 31.5 s**, and 0.6.0 in 32.8 s. On 16 machines, four of which were cut off for 10 s in mid-drain, 0.5.0 took 41.5 s.
All are runs of the dev profile, and keep every promise. [The journal](where-the-time-goes.md) shows where that time goes. Ten times that fleet is more than one emulator can carry.

### Faults

| check | result |
| --- | --- |
| `scenarios/heal-storm.toml` under `run`, with 1,000 processes | On an idle machine it drains in 67 s, against 63 s for 0.5.0, with every promise kept; each is one run. On a machine that is busy with other work, five runs took 79 to 115 s, and **three of them missed the 30 s**. Every message arrived. |
| `scenarios/flapping.toml` under `run`, once | It keeps every promise. |
| every range of the [fault search](../docs/internals/simulator.md), 9,020 seeds from 440,000 past the first of each | **18 fail.** Three are forms of one case that loses a batch which was [late for its second disk](../docs/known-issues.md), and one more has a late second copy. In one a retry is not recognised. The others are delays, refusals or wasted air. |
| `light.py` and `carried.py`, 172 seeds of each from 944000 | None collapses or breaks another promise, but **41 and 28 miss the 30 s**. |
| an outside audit of real processes, in 32 shapes, with seed 94401 | 30 keep every promise, within its stated limits. **The two on modems each have 13 late messages.** |
| a loaded mesh that is upgraded from 0.5.0 node by node, with kills | All five runs keep every promise, with 6,496 messages. |

### Posts

These figures are of 0.5.0.

Twelve simulated posts share the picture of 4,000 sensors, which read every 30 s, on a trunk of 20 Mbit/s (`cargo bench -p embermesh-lab --bench picture`). These are the worse of seeds 40001 and 40002.

| the posts' links | kB/s that a post sends | that the busiest sends | seconds to agree after a 10-minute cut |
| --- | --- | --- | --- |
| all linked | 7.4 | 8.3 | 6 |
| 3 by 4 | 7.2 | 9.0 | 8 |
| ring | 7.2 | 7.3 | 8 |
| chain | 7.1 | 8.4 | 17 |
| star | 6.6 | 70.7 | 7 |

A real post takes 1,330 readings a second, with history and a rule, in 23% of one core (`tests/post/intake.py`). A week's chart is read in under 10 ms from a cached file (`cargo bench -p embermesh-post --bench history`).

### One node

`cargo bench -p embermesh --bench node -- accepts backlog`, with 300-byte messages, synced and encrypted. These are the medians and ranges of three runs, taken in turn with 0.5.0 on an idle AMD EPYC machine of 32 cores.
Its disk synced 3,500 to 4,300 times a second.

| figure | target | 0.6.0 | 0.5.0 |
| --- | --- | --- | --- |
| batched accepts, thousands a second | 212 | **79** (75 to 80) | 84 (84 to 87) |
| a backlog through three nodes, thousands a second | 218 | **87** (83 to 88) | 88 (86 to 88) |
| single accepts, as a share of the disk's sync rate | 0.7 | **0.33** (0.32 to 0.35) | 0.45 (0.43 to 0.46) |

A sensor's heap should stay flat. In the case that `tests/bugs/test_open_bugs.py` plays, 0.4.0 had **82 kB after some hours, 86 kB after a day and 90 kB after four**.

Under 0.2.0, an idle sensor uses 0.006% of a 1 Mbit/s radio alone, and 0.055% among 50 neighbours (target 0.1%).

Under 0.5.0, a sensor's flash saw the following for each reading of 300 bytes, as counted by the kernel over 120 readings a second apart.
Copies that carriers leave, and about 120 saves of the time on the first day, come on top. Each commit now syncs `synced` as well, which adds a sync and a page for each sync in the table.

| | syncs | bytes written | in whole pages, on ext4 |
| --- | --- | --- | --- |
| with a live path | 1.03 | 1,868 | 5,188 |
| alone | 1.03 | 1,851 | 4,642 |
| cut off, and mirroring a neighbour | 1.93 | 2,969 | 8,841 |

### A leaf

These are of 0.7.0. `.ci/bare-metal test` prints the first two, for firmware that also has a small application and a KISS driver.

| figure | target | a [leaf](../docs/leaf.md) |
| --- | --- | --- |
| flash for the program, on a Cortex-M4 | 200 kB | **341 kB** |
| RAM under QEMU, with bursts of tasks and a backlog | 48 kB | 44 to 47 kB in ten runs, of which 18 kB are stack |
| the radio's time on, among ten leaves at 50 kbit/s that each send a reading a minute | 1% | 0.20 to 0.24% |
| seeds of the fault search that fail, of the 5,000 from 20,000,100,000 | none | **10** |

The RAM is the most that was seen, and no bound. Allow 64 kB. No seed lost or repeated a message, or ran tasks out of order. In eight a relay kept a spare copy, and in two
the air did not fall quiet. In one of those two, tasks waited for an operator. [Known issues](../docs/known-issues.md) has them all.

### Orders

On a busy server, a post accepted a task for 1,000 members in 0.15 s, and a file of 16 MiB in the same. A task for 10,000 took 1 s, or 3 s if it was their first since the
post started. In five fleets of 961 sensors at 50 kbit/s, under contention, the last had a task of 120 bytes after 12 to 21 s, and the last receipt was back after 29 to 40 s.
