# Can the checks see?

Eighteen bugs were planted in the node, one at a time. Each was run against the first 1,000 seeds of the fault search,
the behaviour tests, and the exhaustive check with one upset. With no bug, no seed failed. Every bug was caught.

| bug | seeds that failed, and their main symptom | exhaustive check | behaviour tests, apart from kept seeds |
| --- | --- | --- | --- |
| custody signal before the sync | 1, owed by no synced disk | spoke before it synced | `custody` |
| `accepted` before the sync | 941, owed by no synced disk | nobody answers for it | many |
| a copy leaves before the sync | 2, delivered twice | spoke before it synced | |
| owed pieces are evicted | 51, owed by no synced disk | | `full_stores` |
| every start has the same epoch | 165, lost | not reached; a behaviour test hung first | many |
| a task is skipped up to 10 s early | 7, expired early | skipped within its lifetime | |
| a task names no predecessor from an earlier start | 38, expired early | jumped a gap | `tasks` |
| a task from before its issuer's loss runs late | 0 | | `lost_disks` |
| the source says `expired` without asking | 74, expired but delivered | a false report | `reports` |
| an empty folder is taken for a first start | 0 | | `lost_disks`, `damage` |
| an old disk is not noticed | 3, delivered twice | | `lost_disks`, `reports` |
| ledgers are not recovered | 12, delivered twice | delivered twice | many |
| idempotency keys are not recovered | 42, delivered twice | a retry made a second message | `custody` |
| deletion on the upper bound of an age | 3, expired early | | `clocks` |
| a task from before a restart is not held back | 0 | | `clocks` |
| pieces stall when their successor is lost | 64, still owed | does not settle | many |
| no mirrors | 0 | | `custody`, `damage` |
| a lost ledger is not noticed | 0 | | `damage` |

No one check would have done. The search missed five in 1,000 seeds, and two of those it cannot see at all: it never
damages a store, and it excuses lateness after time off with a wrong clock. It barely sees a signal before its sync,
because the source's copy hides the loss. An empty folder is nearly always also shown by the application's position, which
hid that bug from it.

## The exhaustive check

A node's state holds a store and cannot be copied, so a checker that stores states, such as stateright, would need a model
in place of the real code. Instead each schedule is replayed from the start on real cores and stores, with queues in place of
links. It departs from one plain order in a bounded number of places: a crash with or without the commit in progress, a
wipe, a cut, a delayed step, or 15 s in which nothing moves.

| scenario | schedules with up to two upsets |
| --- | --- |
| two tasks along a line of three | 52,045 |
| three tasks around a diamond of four | 258,301 |
| a reading of two pieces in a triangle with a tail | 94,043 |

They took 68 s on eight threads. One upset found nothing. Two found a custody signal for a piece whose ledger was not yet
synced, which the search had not shown.
