# News that waits, and lookups that merge

## The problem

On `joined-day`, 8.6 million datagrams carried 0.4 million hops of readings. Adverts, retractions and requests for a serial were 2.4 million records, and lookups 0.9 million,
most of them alone in a frame and answered by an acknowledgement. Tracing every record showed where that hurt:

| what was seen | the cause |
| --- | --- |
| The first 15 minutes of `fleet.toml` had 573 late readings | Where a drone passed a dense cluster, 65 nodes heard 35,000 lookups in 70 s, and 600 runs. Each node kept to its own tenth, of one channel |
| A quarter of the fleet at 15,000 datagrams a second delivered 41% | It never finished starting up. A request for a serial was repeated every 2 s however late the answers, 271,000 times, and each change among a sensor's 32 nearest was told at once |
| `joined-day` had late readings | Not routing. Without its ten files the p99 of one cut fell from 33 s to 7 s. Files filled channels, and blocked poor links at the head of the lane; the governor and the links' prices have since been mended |

## What was chosen

- **One pause for all lesser news**, which doubles from 0.1 s to 4 s while news keeps coming. It replaces a fixed 3 s that applied only near a post, and never to posts' costs.
  Whatever has gathered goes with any advert that cannot wait. A cost is news when it changes by a quarter, not an eighth.
- **A full table is not worth keeping exact.** A hub needs to know only that an island is too large to know. So a sensor with 32 others in its table lets a replacement wait,
  and asks for no serial to regain one. This is what let the overloaded quarter start up: with the pause alone it still delivered 44%.
- **Requests for a serial back off**, to 16 s.
- **Lookups merge by when they were made**, not when they were heard. A slow one used to flood again behind a quick one.
- **A new custodian does not repeat a lookup** that passed it unanswered in the last 8 s.
- **A crowd's sensors share one budget for lookups.** Charging hubs too took `real-storm`'s tasks from 1.1 s to 3.6.

| `joined-day`, seeds 201 to 205: mean; worst | before | after, with the new governor and link prices |
| --- | --- | --- |
| tasks' p99 over the floor, s | 6.0; 12.1 | 4.9; 8.3 |
| readings', s | 24; 55 | 16.5; 34 |
| bytes | 5.3; 6.4 | 5.0; 6.0 |
| datagrams, millions | 8.8 | 7.2 |
| late readings | 122 | 0 |

The quarter of the fleet now drains in 20 s. The first 15 minutes of `fleet.toml` have 5 and 0 late readings on two seeds. In the one such case that we traced, a drone's
backlog drained over a shared channel, and its queries and notices, four of each to a run, went ahead of fresh readings.

## Three ways in which an answer was lost

Each made a task late on `slow-day`, where a lookup and its answer take 8 s or more.

| seed | what happened | what changed |
| --- | --- | --- |
| 10 | A node took a lookup that its next hop had passed on as proof that the hop had no route. The echo of the answer then turned the trail round, hop by hop | The rule is gone: only a cheaper trail replaces a trail |
| 32 | The link that the lookup had come by went while the answer was on its way | The answer goes toward the root instead. The set of such lookups is new state, since answered ones no longer stand |
| 10 | The beat came 2 s after the first lookup and was lost with it, and the next was a minute on | What is owed is looked up on quarter minutes until it is 15 s old |

## What was tried and dropped

All are in [route-rules.patch](../experiments/route-rules.patch). Figures are for `joined-day` seeds 1 to 5 or cuts of them.

| option | result |
| --- | --- |
| Feasibility from what was really sent, not from what was selected | 2.15 million records of gradients became 2.17 |
| Let even a doubled cost wait | 2% fewer adverts, and tasks' p99 rose to 22 and 32 s on two seeds. Probably lookups followed stale trees |
| Hold a lost route for 1 s, or longer the further the post | 8% fewer adverts at best, and slower readings on one seed of two |
| Give a lookup a new root where its own is out of reach | Twice the lookups: each flap of a post flooded them again |
| Stop it there, and have its maker ask again | A quarter more lookups, for the same reason |
| Send lookups up to the root before they spread, so that they merge | 4% fewer |
| A file on a roaming carrier waits for a short route, for twice the airtime that the present one would take | 7% fewer bytes and readings 7% sooner, but files' p99 rose from 387 s to 527 |

We expected slower news to halve the datagrams. It took a quarter of the adverts, because carriers are the shortcuts of this mesh: each time one
changes links, whole subtrees really gain or lose a post.

## What bounds `joined-day`

- **Bytes.** On seed 101, readings and files being forwarded were already 2.5 for each byte and shortest hop. The shortest path is that of the final, joined mesh, and files are sent again after breaks. Routing records were 7% of the bytes, and about as much again in frames.
- **Readings.** The slowest hundredth are backlogs. A region that has been cut off for a minute or two rejoins, and drains over 15 to 20 hops of shared channels, some of them poor.
- **Processor time.** Fire-day takes 149 s where 0.2.0 took 91, for as many events. No part of routing takes more than 5%, and beacons are the cheapest events. The largest items are choosing pages of copies (12% and more), ciphers (11%), planning flows (8%) and
  the checker's reading of disks (7%).
- **Lookups** still cross the whole tree, about every 2 s, since a carrier breaks the trail of a reading within the 30 s to the next.
