# Rounds on real processes

Every audit of real processes on rounds had been late. Groups' files stayed at 0% for minutes, and the cells of two posts stayed apart. The simulator
showed neither. So the audits' meshes, loads and faults were drawn as workloads, and played in virtual time: *mixed* has 6 to 11 nodes with fickle links,
and *audit* has the twelve of `audit/`. Both are at 50 kbit/s. A run is late if a message comes over 90 s after the heal, or over 30 s after it was sent.

## The default jitter

With 5 ms of jitter, the twins were hardly later on rounds than on contention. The difference was in the settings. The audits give no `jitter_ms`, nor does any
file that was written for 0.6.0, and the default was a stock RNode's 400 ms. That is ten frames at 50 kbit/s. The guards counted as load, so the objects
found no free air, and no sensor found the channel calm enough for a second meeting. The comment said that too much only costs capacity, which was wrong.

| stated, true (ms) | mixed: late runs of 20 | its mean wait for readings; for groups' files | LoRa star of 24: late of 2,000, once settled | LoRa camp of 44: mean wait at its start |
| --- | --- | --- | --- | --- |
| 400, 2 to 5 | 9 | 12.5 s; 60 s | 1 | 44 s |
| 20, 2 to 5 | 3 | 2.0 s; 21 s | 0 | 10 s |
| 400, 400 | 20 | 36 s; 146 s | 4 | 54 s |
| 20, 400 | 20 | 36 s; 148 s | **1,047** | 15 s |
| 20, 400, and measured | 20 | 42 s; 165 s | 31 | 45 s |

So too little is harmless except where hidden children take bookings, and the default is now 20 ms. For that one case a parent measures the jitter, from the
first frames of its rounds. The last row is from before it ignored the samples that it takes amid other cells. Without that, a saturated channel passed
for an erratic one, and three hubs carried 38% of the rate in place of over 40%.

The step in which a frame tells its hold depended on the sender's own jitter, so nodes with different settings misread each other. It no longer does.

Measuring downward from 400 ms was not built. Each start would be slow until it had enough samples, and a child tells its jitter only when it joins.

## Two cells that stay apart

Two posts have two sensors each, and one sensor of each comes into earshot of the other. Each post has a task for the other cell.

| cause | the principle that it broke | runs | before | after | contention |
| --- | --- | --- | --- | --- | --- |
| On a channel that was a quarter busy, no sensor made a meeting that gave no shorter route. | What waits for calm must be able to do without it for ever. | 8 at 50 kbit/s | 5 late, by up to 806 s | none, 36 s at most | none |
| A sensor with a route and no children never calls, and on LoRa it beacons every six minutes. | A frame shows a newcomer as well as a call does. | 12 on idle LoRa | 7 late, by up to 342 s | none, 36 s at most | 12 late |

Letting any wanted meeting through on a busy channel also mended the first. It changed more meshes than it had to, so only a way to a post that is out of reach passes.

## A file that stays at 0% on an idle channel

One twin with sleeping sensors showed it. The post yielded to a backlog, and cast nothing for two minutes. Its neighbours took it for a silent supplier, and added a
cost that was worth over 400 hops at 50 kbit/s. Their news of that reached the sleepers late, so they took each other for suppliers, and counted hops upward. They had reached 115 of the 128 after 350 s,
beside a post that had the whole file and an idle channel. **Whatever a loop must count up to has to be small.** The surcharge is now 16 of the node's dearest hops, and grows eightfold with
each further silence. The cost is that a captor which is over 16 hops nearer than any honest copy is passed by after six minutes, and not two.

## A valley of RNodes

An RNode counts down a random wait only while the channel is quiet, and waits twice as long once it has sent for 7% of the time. With that in the radio
model (`experiments/rnode-backoff.patch`), the simulator gave what the stand-ins give. These are mean waits in the valley of `experiments/modem_valley.py`, over 24 seeds
that were not tuned on. Contention had 70 s and 88 s, on eight other seeds.

| change | in the first two minutes | from 20 s before the jam |
| --- | --- | --- |
| none | 34 s | 28 s |
| A child may send a whole frame in any turn, since the guard holds one. | 26 s | 25 s |
| and slots and holds allow for a tenth of the jitter, in place of none | 23 s | 24 s |

A camp of 44 with 400 ms of jitter passed 90% of the air at its start, on seven seeds of eight. What the modems already hold fills any short rest. With
half as much rest again for each datagram heard, none of twelve does. That made no clear difference to the valley. A grid of 30 was slower on six seeds, 23 s against 11 s once settled.

**The valley still misses the 90 s on RNodes, in most runs.** Each exchange waits for about 0.7 s in two modems, and the post's eight neighbours are mostly hidden from
each other. So its steady load is over half of what it can carry, and a backlog drains slowly. One run in twelve stays behind for several minutes.

## The runs on real processes

The machine had one to three times as much work as cores. Every message of the valley and the star arrived, once.

| run | result |
| --- | --- |
| the valley on `sx1262`, two seeds | None is late. The worst waits are 62 s at the start, and 62 s after the jam. |
| on `meshcore`, two seeds | 8 are late at one cold start, and none after the jam. The worst waits are 86 s and 59 s. |
| on `rnode`, two seeds | 60 and 176 of 288 are late. The worst waits are 425 s and 242 s. |
| a LoRa star of 120 for 36 minutes, whose post and 20 sensors are killed for 5 s | Settled, the median wait is 3 s. Messages are late for 10 minutes after the start, and for 12 after the post's kill: 3,729 of 8,160 readings, by up to 697 s. The simulator gives the same. |
| `audit local --radio sub-ghz --varied`, the last five runs | All are late, and two unfinished. Contention was late on one seed of two. |
| `mixed-modem` of the outside audit, eight seeds | Four have no late message, and two have one or two. Two whose sensors sleep have 22 and 46, against 9 and 2 to 6 on contention. |

**The audit's mesh is still later on rounds.** Its backlog fills the channel for over a minute. In its twin, readings wait 43 s after the heal, against 32 s under contention. They waited 33 s until
tasks were made to pass backlogs on quick modems, which is the likely cause. Tasks wait 12 s, against 13 s before.

**A post that restarts meets its sensors anew,** at about one in three seconds, since the backlogs of those that it has met take most of the air. That is what bounds the star.

## What failed

- **Giving the objects the air that datagrams leave, and not what reservations leave.** Groups' files in *audit* took 93 s against 95 s, and those in *mixed* 22 s against 21 s.
- **On RNodes,** each on 16 seeds against 28 s and 30 s: offers and data in every first try (30 s, 32 s), ignoring other cells' rounds (32 s, 33 s), half the guard (32 s, 36 s),
  longer lulls (31 s, 27 s), no standby (28 s, 37 s), and waiting longer for an answer after each datagram that is heard meanwhile (35 s, 33 s). Forgetting late answers more slowly gained
  a tenth on those seeds, and nothing on others.
- **A least share of 4% or 10% for objects on a full channel.** Groups' files in *audit* took 110 s and 112 s against 112 s. The talk that precedes each hop's casts queues behind the same backlog.
