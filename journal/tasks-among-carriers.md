# Tasks among carriers, and against a backlog

## The problem

When [rounds](rounds-among-carriers.md) became the default, tasks on `frugal-day` waited 80 s over their floor against 58 s under contention (seed 1). `frugal-storm`
drained in 1,521 s against 1,273 s, with 67 late tasks against 16 (seed 9301).

Two smaller meshes were tuned on. The *branch* is that storm's longest arm alone: 71 sensors, up to 20 hops deep, behind a post. It sets the storm's drain, and has nearly all of its late tasks.
A *short day* has 1,200 s of tasks and 2,000 s of patrols. A few races decide a day's mean, so its figure below is the geometric mean of the tasks' waits, on seeds 1 to 4.
Chance alone moves that by 10% on three of them, and by 25% on the fourth. It moves the branch's mean wait by 4 s.

## What the storm waited for

- **A backlog rode on a task's rank.** A tail raised the child's claim to urgent, for the acknowledgement. If that claim was a backlog's, the child got twelve frames of readings after each run of tasks,
  although its parent was holding readings back.
- **A relay queued only two frames,** and a child that had not just spoken got only one. Both rules came from LoRa. At 50 kbit/s a frame is shorter than the modems' delay, so the chain moved in exchanges that were mostly waiting.

| the branch; each row includes those above it | drain, s | tasks' mean wait, s |
| --- | --- | --- |
| contention | 1,207 | 21 |
| rounds, before | 1,432 | 45 |
| a task's acknowledgement has a turn of its own | 1,483 | 24 |
| a relay on a quick modem queues a whole burst | 1,294 | 31 |
| any child on a quick modem may get a burst | 1,204 | 30 |

Those are single runs. Over six timings, the last row's tasks wait 34 s against contention's 24 s. They wait 30 s once a task holds readings back however idle the channel is, and a held child's turn is not widened.
**So tasks on the branch still wait a quarter longer.** For a minute they fill it by themselves, with a notice of 181 bytes coming back for most of them, and calls collide where no node knows which neighbour speaks next.

The first change has a price. In a heal of 12 nodes with many tasks, readings wait 40 s where they waited 34 s, and the tasks there gain nothing.

## What the day waited for

**Why rounds carry 60% more lookups.** Only 13% more are begun, but each goes further: 99,000 records on the modems in an hour, against 62,000. Over half of them go to sensors that lead to no other hub. A carrier's call has room for
about six, so one flood fills several calls, and a task waited its turn among them. An urgent record of 100 bytes or more took 1.5 s from a hub to a sensor, against 0.6 s.

**Backing off was dearer than colliding.** Most of the gap to contention was in paths that stood for under 15 s. After a jam or a lost round a carrier backed off just as it would with a load of readings.

| short days | tasks | readings | MB |
| --- | --- | --- | --- |
| contention | 17.3 | 44.1 | 28.6 |
| rounds with the storm's changes; tasks first in a call and a tail; one frame of readings beside them; bookings only from 32 children | 22.4 | 49.3 | 34.0 |
| and readings are held for a task | 23.1 | 49.5 | 33.5 |
| that, and carriers hardly back off with a task | 18.8 | 49.7 | 34.0 |
| that, and lookups go only to neighbours that are nearer to a hub, in place of the last | 19.3 | 49.5 | 31.7 |
| as landed: both, with the safe part of the second | 19.0 | 48.4 | 32.9 |

The second and third rows are no better than rounds were before, on the three days that were played then. They stay for the storm, and because a task should not queue behind lookups. Each of the last three rows
beats the third on all four days. The parts of the second row were not measured by themselves.

## What failed, and wrong guesses

The first switches are in `experiments/tasks-among-carriers.patch`.

- **Echoes were taken for the extra lookups,** since 87% of those from a sensor to a hub were duplicates. Sending one back only when two lookups had merged saved 2%.
- **Pruning every dead end** halves the lookups, but a sensor passes on routes to only two carriers. A third beyond them would never be asked, so the full rule holds only in an island with one.
  Asking also those neighbours that have a trail to some stranger was safe, and saved nothing.
- **Copies of tasks with no manifest, and after 5 s in place of 30,** gained on one day and lost on the other.
- **Carriers that reply at once, a third of the budget for lookups, and more tries before a child is only polled** changed nothing.
- **Shutting a relay's own readings in while a task waits** gained nothing on the branch, and some readings then never arrived before the run ended. That was not traced.
- **Holding readings for 10 s of every 11** under endless tasks gained about 1 s on the branch, and left a backlog 0.6% of the rate. It was landed, and taken back.
- **A carrier that never backs off while it has tasks** drowned two other hubs. It now hurries only for the first 10 s.

## What bounds each miss

**The day's p99** is much the same on both engines, for readings and for tasks. It is set by [copies that only foresight would make](what-crosses-sensors.md), and by bridges of five to twelve hops that stand for under 15 s.

**The tasks' mean.** On seed 1, half of it was lost as a path to the device ended, and a fifth for want of a copy on some sensor. Only 12 s of the 80 passed while a path stood. So a faster hop
alone cannot reach the target of 25 s. A join, the adverts, a summary, a manifest and its answer each cross the bridge before the task does.
A carrier that broadcast its lookups and tasks is the one large thing that has not been tried.

**The readings' mean** is within 2% of contention's on the short days, so the link does not set it either. The fleet's day was not played again.

**`lora-valley`.** Its p99 is its cold start. On two seeds, 51 and 71 of the 75 slowest readings were made in the first 150 s, and 58 readings are 1%. The post's own ring has mostly joined in 16 s. The outer 16 sensors then
take until 60 to 130 s, since a join with its certificates and first pattern is about 2 s of air in eleven datagrams, among eight relays that cannot all hear each other. After that the slowest readings take 10 to 15 s. A task's p99
is the slowest of 24, and misses 5 s when one falls in the start. Contention starts no sooner.

**A drone's pass** of 60 s over 100 sensors collects 3,830 to 3,909 readings on three unused seeds. It collected 3,337 to 3,550 when rounds became the default, and 0.6.0 collects 59 to 330. Other changes came between too.
The target of 5,000 is still bound by [what each meeting costs](rounds-among-carriers.md#what-bounds-the-misses).

## On unused seeds

These are 43b8c3a3 and release 0.6.0, on seeds from 64101. Waits are seconds over the floor, and each figure is a mean over the seeds.

| workload | seeds | 0.6.0 | now |
| --- | --- | --- | --- |
| `frugal-day`: readings' mean; p99 | 4 | 198; 1,149 | 194; 1,162 |
| tasks' mean; p99 | | 105; 1,491 | 106; 1,511 |
| tasks missed and late, in all; MB | | 58; 7; 81 | 67; 4; 92 |
| `frugal-storm`: the drain; tasks' p99 meanwhile | 1 | 441; 9.5 | 427; 17.7 |
| `lora-valley`: p99 of readings; of tasks | 5 | 24; 24 | 19; 6.3 |
| late readings and tasks, in all | | 170; 1 | 96; 0 |
| `order`: the last task; the last receipt | 3 | 14.0; 35.6 | 15.9; 35.3 |
| `firmware`: the last member; tasks' p99 | 2 | 963; 2.4 | 1,062; 5.9 |
| `quiet-night`: p99 of readings; of tasks | 2 | 9.2; 15.9 | 10.4; 17.6 |
| `real-day`: p99 of readings; of tasks; tasks missed | 1 | 559; 102; 3 | 560; 102; 4 |

So the day is level in its waits, but misses two or three more tasks on every seed, and takes 14% more bytes. `order`, `firmware` and `quiet-night` are about a tenth worse,
and tasks wait twice as long at their p99 beside a storm or a file. Those three were not traced.

The whole storm of seed 9301, whose branch was tuned on, now drains in 1,265 s. It has 42 late tasks, against 16 under contention.
