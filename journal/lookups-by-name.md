# Lookups that end by name, and follow a tree

This replaces the two floods of [roll-calls.md](roll-calls.md), and removes one cause of the [fleet's collapse](fleet-heal-collapse.md).

## The problem

A flood was ended by its age, and its age counted only the time that it spent in nodes. Nodes forgot floods by real time. So on slow hops an
echo came back after its flood was forgotten, was taken for a new one, and was answered by a flood of trails. A quarter of the fleet with 1 s of
delay still put 409 kB/s on air six minutes after its last message.

Counting records by kind showed a second fault. On the `echo` workload (441 sensors, eight neighbours each, one post) the post looked up about 150 devices, and that
took 725,000 records. Each crossed every link, its answer crossed every link, and so did the answer's withdrawal. Most went alone in a frame, with an acknowledgement
and, at 25% loss, probes.

## Naming

| option | why not |
| --- | --- |
| Add a bound on each hop's transit to the age | It is still a guess, and any delay that we add later must remember to count |
| A round for each destination, passed on only if it is the highest seen (Babel's rule) | A caller from another partition does not know the highest round, and is ignored. Telling it so is a second flood, and making a higher round on its behalf lets late echoes start floods again |
| The round is the wall clock's beat | A node whose clock is two minutes slow uses names that are closed, for as long as it is slow |
| **A random name from the caller. Lookups merge by destination, whatever their names** | chosen |

A node admits each name and destination once. It keeps the destinations for 30 s and the bare name for 10 minutes, so a name costs some 40 bytes after that.
A lookup also has a life, of which each hop takes at least 50 ms, so even a forgotten one ends within 500 hops.

The set of names is new state. The table of pending lookups could not serve: it is keyed by destination so that lookups merge, and it is short-lived so that a second caller is heard.

## Where it goes

Split horizon already tells a node its children in each post's gradient: they are the neighbours that do not advertise that post to it. So a lookup can follow
that tree with no new record (reverse path broadcasting, as in DVMRP). On a tree nothing arrives twice, so whoever sends a lookup really wants the answer, and the
answer can go to just those (as in NDN's pending interest table). That option had been rejected for roll calls, because on a mesh two callers' waves meet and one is never answered.
On a tree each wave runs on through the other.

With no post in reach there is no tree, and a lookup crosses every link as a roll call did. Those parts of a mesh are small.

We weighed and did not build:

- **Registration**: each sensor tells its post the way to it. It needs no flood, but every change of a trunk link moves hundreds of entries, a flood is still needed where there is no post,
  and readings already leave such trails for nothing.
- **Broadcasting lookups.** One frame for all neighbours, but a chain of 20 hops at 25% loss passes 0.3% of them, and broadcasts are sealed only by the fleet key.
- **A tree of each node's nearest hub.** Its cells touch everywhere, so nearly every sensor would be owed the answer.

| seed 1, `sim` | searches and roll calls | one lookup |
| --- | --- | --- |
| `echo`: floods, trails and withdrawals, thousands of records | 725 | 28 |
| `echo`: MB on air; tasks' p99 | 118.5; 33.9 s | 58.8; 28.6 s |
| quarter of the fleet, tasks before the heal: the same records | 115 | 8 |
| fire-day: the same records; their MB | 670; 9.7 | 557; 14.6 |
| slow-day: the same records; their MB | 366; 4.2 | 233; 4.3 |

The two builds also differ by the unrelated changes of half an hour. Fire-day's lookups are longer than its calls were, since each list carries its callers' names, and its waits did not move.

## What went

The search of the whole mesh, its ration, the second table, the `lapsed` list, and the queue of gossip with its silent drops. Trails, withdrawals and requests for a serial are now sets for each neighbour,
written when there is air. Lookups have one budget for the node, a tenth of its time, where each link had 2%: that was a third of the radio of a sensor with eight neighbours.

## A wrong first try

One name to a record made a hundred callers' lookups a hundred records on each link, where roll calls had shared one: 103,000 records on 1,231 links. A record now holds many names.

A renewed lookup kept its old askers, so that a slow answer would still reach them. With no tree, askers are not asked back, so a neighbour that had asked once and then met the
device was never asked for as long as the renewals went on. The fault search showed it as a stall for good in 2 seeds of 36,000.
