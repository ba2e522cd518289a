# A chain in which nobody acts

## The problem

The audit's seed 6 left readings or a file undelivered for minutes on a whole mesh, in about half of its runs. We blamed the
relay's two crashes and the post's rollback, because those were what happened nearby. Neither was the cause.

We ran five audits at once on a build that printed every old flow's state each 30 s, and all five stalled. The states
showed two forms of one bug:

| | what the relay did | what was left |
| --- | --- | --- |
| a file | moved it to a better carrier, lost that carrier, and then became the source's mirror | the source waited for the relay as its successor, and the mirror for its source |
| a reading | moved it, evicted its spare, and lost the carrier | the source waited for a relay that knew nothing |

A *move* was recorded as a shadow, not as a succession, so that a carrier which has given custody to a better one does not get it back
when they part. But that left a predecessor, still in earshot, counting on a node that had promised nothing. The crashes only
opened the window: with the post down there was no route, so pieces were lifted and moved. Now a node takes such pieces up again,
or returns them, if a neighbour in earshot handed them over. Four nodes reproduce it in `live_paths.rs`.

## A net under it

Any other bug of this kind would again stall a message until suspicion, after 120 s. The first two options were judged on paper.

| option | cost in a heal storm | verdict |
| --- | --- | --- |
| The source asks the destination, and resends what is missing | It cannot tell a slow drain from a loss, and most of a backlog is missing for most of a drain | no |
| The source takes the pieces up and offers them again | Each relay that has evicted its spare wants it again, and a backlog may take a second path | no |
| **The head of the chain sends a probe along it** | It stops at the first holder that acts, which backpressure keeps near the source | chosen |

A mesh of 4,162 nodes spent 0.17 of 771 MB on probes. On slow-day, whose links are too slow for the load, they take about 1%.
A planted loss and a planted loop are each mended within 20 s.

Our first version took a probe that crossed an offer for a loop, 177 times in half of a slow-day. That cost only an offer, but it made the
warning worthless.

## Files crowding out readings

Fleet-day seed 32 had 290 readings late, behind a chain of sensors that was 75% busy. We took that for a lack of capacity. A cut of the
workload to the post's own sensors and 50 minutes was nearly clean without the files, and broken with them. There were two causes.

- The ratio of 8 : 1 between backlog and files held on one link only. A radio shares its time evenly among senders, so a neighbour with
  only a file got as much as one with only readings. Worse, holding a neighbour's readings left it free to send its file.
- A file's queue counted against the room kept for passing traffic, so a sensor full of a file refused fresh readings, one of which took 75 s.

| | before | after |
| --- | --- | --- |
| 2,000 readings into a post beside two files | 18.3 s | 6.5 s |
| the same through a relay | 34.6 s | 17.8 s |
| the cut of seed 32: late from a source; from any holder | 23; 798 | 0; 18 |

The 18 are a few seconds late, after a blackout that left the post's one radio about 85 s of readings to take in.

## What was no bug

With a carrier killed in heal-storm seed 11, one task was reported to have waited 103 s though it had a path. When we repeated the run, the only
such task had been accepted 10 ms before the kill, and the victim was its only way. Tasks with another path took at most 2.6 s.

## Wider detours

Letting a backlog use any downhill neighbour, at 50 times the best cost and not 1.5, left the drains of heal-storm seeds 32 and 33 exactly as they were, and cost 6% more
bytes on the cut above at 5 times. The floor's extra paths must start uphill. Using them needs costs that rise with congestion, which we did not build.
