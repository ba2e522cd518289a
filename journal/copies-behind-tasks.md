# Copies of tasks held up the tasks

## The problem

About one slow-day in 40 broke the 30 s promise by a few seconds, and we had put that down to slow searches. A log of every record for one late task (seed 208) showed something else. It sat for 30 s on a sensor
that had a route. The hub next to it was granting that sensor one frame every 3 s, and each frame went to parcels: copies of other tasks, on their way to the hub in case it ever met their devices.
Searches and trails waited behind the same parcels, for up to 24 s. On seed 233 the same happened with a sensor's own offers and runs of copies.

All of these shared the urgent lane in order of arrival, since all were tasks.

## Options

Slow-day, seeds 201 to 240, in `sim`:

| | days with a late task | tasks' wait over the floor | tasks missed |
| --- | --- | --- | --- |
| before | 1 | 1.219 | 1,490 |
| parcels wait for tasks with a route, and for gossip | 0 | 1.217 | 1,469 |
| and gossip goes ahead of tasks too | 0 | 1.217 | 1,472 |
| parcels wait, and on a slow link are 1,400 bytes in place of 4,096 | 1 | 1.207 | 1,409 |
| **and a sensor's own copies wait as well** | 1 | 1.207 | 1,438 |

Whole days cannot tell these apart, as any change deals the late task to another day. Over 80 seeds the last row took late days from 2 to 1. We chose it because each step removes a cause that we had seen.
In the test `a_task_with_a_route_passes_the_copies_of_those_with_none` the task takes 4 s, where it took 19.

## What is left

The two late tasks that we traced afterwards (seeds 202 and 232) were on paths of about 20 full hops, which broke twice under them. Each search took 5 to 12 s to cross.
Of 60 more seeds, 302 and 331 are worse: dozens of tasks that had waited for a path are up to minutes late on it. On 302 it is again about 20 hops, and breaks every 10 to 20 s.
The code from before this work has 44 late there, and 1 on 331, where builds that differ in any detail have from 2 to 39.
