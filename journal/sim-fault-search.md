# The fault search

## The problem

Hand-written tests cover the faults that we thought of, one at a time. The bugs that matter need two or three things
at once, in a window of milliseconds.

## Design

- **Tiny cases.** Two to eight nodes and a few dozen messages take tens of milliseconds, can be inspected after every
  commit, and can be read by a person when they fail.
- **Each case switches only some trouble on.** With every fault in every case, a lost disk would excuse most messages.
- **Wide windows.** Commits take up to 400 ms and client calls 300 ms, and most faults are aimed just after a message
  is sent or expires.
- **Heal, then demand progress.** Nearly everything that the first runs found was a stall, not a wrong answer.
- **Shrink.** Greedy removal took most failures down to under ten lines, from which the cause could be read.

## What it found

The first 10,000 seeds on the first node gave 846 failures.

| Seed | Symptom | Cause |
| --- | --- | --- |
| 231 | Tasks wait for ever, with no fault at all. | Predecessors were merged under their latest deadline, so a 5 s task was awaited for 30 days. |
| 4980 | A task is late for ever on a steady path. | A relay passed a search's answer back only if that neighbour had never been told. |
| 3767 | No `overdue`. | A cancelled message lost its deadline. |
| 1504 | A message accepted a minute after a wipe is put in doubt. | Its source had restarted with no neighbour to confirm the time. |
| 5023 | Large tasks never arrive. | Later ones filled the device before their predecessor. |
| 83079 | The search itself hung. | An endless loop in the link's transmit path. The search now gives up on such a seed and names it. |

At commit 1de9649, 284 of 100,000 seeds failed, in 248 s on 26 threads of a shared 32-core AMD EPYC. Of these, 246
leave an evictable copy on a carrier, 23 stall with undelivered messages, and four deliver twice. In those four a
submit's reply is lost, the message goes out, and the source loses its disk, and so the key, before the retry.

## Can it see?

We planted bugs in the node one at a time, and ran seeds 0 to 1,999. Without a planted bug, nine seeds failed, all by
not settling.

| Planted bug | Caught by | Seeds |
| --- | --- | --- |
| `accepted` before the sync | owed by no synced disk | 1,890 |
| Skip a task early | expired early | 207 |
| Ignore a task's predecessors | task out of order | 151 |
| Forget idempotency keys on restart | delivered twice | 74 |
| Forget what was delivered on restart | delivered twice | 15 |
| No doubt after a lost disk | delivered twice | 9 |
| Delete on the upper bound of an age | expired early | 5 |
| Custody signal before the sync | owed by no synced disk | 1 |
| Never mirror | lost | 1 |
| Claim a bound of two copies | too many copies | 546 |
| Reuse the epoch | lost; reported delivered but not | 5; 4 of seeds 0 to 40 (the 2,000 did not finish in 100 s) |
| Delivery notice before the sync | nothing | 0 |

An early custody signal rarely shows because the source keeps its own copy. We think an early notice is harmless here
because the application presents its position again after the crash. That never mirroring fails only one seed is a
weakness of the cases: few have a source that burns after 30 s alone with a neighbour. A quick set of 300 seeds
misses both of the bugs that were caught only once.
