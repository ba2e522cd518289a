# Finding a device without flooding the fleet

## The problem

Every hub holds a copy of every waiting task, and each flooded its own search for the device. On fire-day seed 1 that was 680,000 records, nearly
all alone in a frame with an acknowledgement of their own. On slow-day seed 33 they stood ahead of a task for 33 s on one hop. When the 41,620
nodes of fleet-x10 joined, each node heard every hub's search, and the simulation stopped making progress.

Gossip is counted below as its own bytes, and 30 more for each datagram that carried nothing else.

## The design

| option | why not |
| --- | --- |
| Spares do not search | It was tried before: about a task a day stayed on a carrier that had a path |
| Each node notes who asked, and answers them (as in NDN) | Two callers' waves meet halfway, and the answer returns to only one of them |
| A node that hears a call joins in and resets its timer | Each carrier that arrives brings a new phase, so calls would come far more often than the period |
| **All call on the wall clock's beat, calls merge by destination, and the answer retraces the whole call** | chosen |

A call waits 80 ms at each hop and its answer does not, so the answer overtakes it. A call for something near then stays near.

| fire-day, seed 1 | searches and calls, records | all gossip |
| --- | --- | --- |
| before | 680,000 | 58 MB |
| a roll call each minute; floods stand for 8 s in place of four retries | 272,000 | 33 MB |
| and a route that is being mended is not retracted | | 30 MB |
| and a first call within 20 s | | 33 MB |
| and a hub hears and answers once for each island | | 30 MB |

The aim was a third, and we reached a half. Most of the rest is gradients following the carriers. The waits did not move. On fleet-day seed 32
gossip is 627 MB of 17 GB, and the router's own functions are about 3% of the simulator's time.

In 1,200 s of patrols a sensor of fleet-x10 sent 74 kB of control and held 74 kB, against 85 and 77 kB on fleet-day. After 100 s of patrols, its join
delivered 98% of all messages in its first 10 s, for 7 kB of control from each sensor. Those 10 s took the simulator over 6 minutes, as a connected mesh runs on one core.

The first call within 20 s is the price of the promise. A spare that comes to a node on an old path has 30 s, not 90.

## What went wrong

**Roll calls for everything.** To end the floods in a vast mesh, we made every need but a new task a roll call. On slow-day seed 2, gossip went from 30 to 567 MB.
An answer is a second flood and its withdrawal a third; the radios filled, neighbours became suspect, each suspicion searched, and searches queued
for longer than they were remembered and so went round again. The old code could have collapsed in the same way. Now a flood carries its age, gets a share of
the link, and stands unsent rather than queue. Searches stay the rule below 16 reachable posts.

**Trails that answer calls.** One device drew 40,000 trail records. We think that stale trails answered calls faster than they were withdrawn, so only a gradient
answers now. That made it worse at first, because an answered call was forgotten, and its echo flooded again: 145,000 records against 25,000.

**Gossip first.** Tasks now go ahead of floods and trails. That helps on one link only. A post with 14 neighbours still spent a third of its sending on
gossip to the other 13, until it dealt with each island once.

## What was not worth it

| on fire-day seed 1 | gossip saved |
| --- | --- |
| Sensors skip neighbours that are dead ends | 0.5 MB |
| A carrier raises its serial at each meeting, to spare refreshes | 0.4 MB |
| Hubs hold a call for 250 ms and sensors for 20 | 0.2 MB |
| A cost is news when it changes by a third, not an eighth | 1.2 MB, and the total on air rose |
| A retraction waits 1 s, not 0.3 | 0.7 MB, likewise |

We also had the link report a neighbour that had not answered for 0.4 s, and priced it out at once, in place of waiting 3 s for the meeting to end. On three seeds of
fire-day the readings' ratio fell by 0.002 and gossip rose by 4 MB, and the last file of flap went from 277 to 351 s.

Giving floods 7% of a link in place of 2% changed no wait of a task by more than 0.2% on four seeds of slow-day.

## What is still slow

On heal-storm seed 11 the tasks' p99 is 0.95 to 1.3 s, against a target of 1. The slowest cross ten sensors whose radios are full, at about 60 ms each.
A task that needs a search crosses them three times, and takes 2 s.

## Answers from far away

The first whole run of fleet-x10 (seed 41) broke a promise: two issuers never got their final expiry reports, in 180 s of a connected mesh.
Their devices were 174 and 182 hops away. A log of every call and trail for them showed the answer reaching 32,000 nodes and never the issuer.
A call takes 15 s to go that far and was remembered for 12, so the nodes near the caller had forgotten where the answer should go. Only a caller
within about 140 hops was ever answered. The 300 in the manual was how far the call went.

Remembering the whole call for longer would swallow the next one, and the calls of nodes with wrong clocks. So a call that is forgotten unanswered
now leaves only the list of neighbours that it reached, for 30 s. With that the run keeps every promise.
