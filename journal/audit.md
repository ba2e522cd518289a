# Auditing the promises from outside

## The problem

The node, the simulator and the checker share types and assumptions. The lab's applications, for one, never settle a
doubt, so no run of theirs could show what settling does. The audit was written from `docs/` alone, without reading
the node, to be a second opinion.

## The design

| choice | the other option | why |
| --- | --- | --- |
| All applications in one process, calling their nodes over TCP | one beside each node, on its Unix socket | The record has one clock, and outlives power cuts, clock steps and destroyed machines. The price is that an application never crashes with its node. |
| Applications settle doubts from their own record, at once | leaving them, as the lab does | It is what the docs tell a user to do. It found both bugs in task order. |
| The wait after the faults ends when the checks find nothing, twice running | when every status is idle | Part of a file whose source burnt is rightly owed for an hour, so the first run waited out its limit. |
| Faults are dealt again until the wiped sensor has no excuse | any deal | In the first run, 0 of 357 stranded messages were promised a second disk, because a neighbour had been rolled back. Now it is 62 to 154 a round. |

The verdict prints how often each promise was put to the test, which is how that last weakness showed.

## What it found

No run is known to have lost an accepted message without a stated excuse. None delivered one twice or gave a false final report.

| finding | outcome |
| --- | --- |
| Settling `lacks` handed over one issuer's tasks in the order of their epochs' random names, not as issued. | Fixed. |
| A `lacks` task ran after a later task that had passed it while it was in doubt. | Fixed: it is now skipped. |
| A message in doubt whose lifetime is over gets no final report, and cannot be settled. | Stated as a limit. |
| A rolled-back sensor still owed 74 delivered readings after 220 s. | Within the stated limit on mirrors of what was in doubt. |
| A relay still owed an overtaken task 378 s after it was accepted (`--seed 5 --rounds 3`). | Not diagnosed. It costs space until the lifetime ends. The same seed passed at `3dc495f`. |
| A rolled-back source raised `overdue` for readings that had been delivered, and nothing followed (`--seed 6`). | Fixed: it settles as `in_doubt`. |
| Three readings stalled on a mesh that was whole from 68 s. One arrived at 201 s, and two had not by 255 s (`--seed 6`, `3dc495f`). | **Open**: it breaks the 60 s / 30 s promise. |

In that stall the source and a neighbour still held the readings, the source had a route to the post, and it had marked an
honest neighbour as suspect. They were accepted at 57 to 60 s, when the small relay on their way was killed twice, and their
post was rolled back at 66 s. It depends on timing: an earlier run of that seed did not show it.

At `c0be61b`, seed 1 kept every promise in its one run, and seed 6 in four of seven. The other three were stopped at about
105 s, before the promise fell due at 158 s. They still lacked a file, a file and seven readings, and those listed were
again accepted at 59 s, where a passing run has everything by 86 s. It looks like the same stall; several runs of
`--seed 6` at once should show it.

Two of those limits fall short of the plain promise that a task is skipped only after its predecessor is reported expired.
After a device loses its disk, later tasks pass those in doubt, and a task that was passed is skipped within its lifetime.
The issuer is told both times. The checks excuse exactly that, and the first record still fails them for the two bugs.

## On separate machines

Twelve virtual machines of one core, with 5 ms of delay, 1% loss, 2% reordering and 1% duplicates. In 290 s of load there
were eight power cuts, three partitions (one of them one-way), two pauses, two full disks, two clock steps of three days,
and a machine destroyed behind a partition and replaced.

| commit | accepted | delivered | stranded on the destroyed machine: promised, arrived | verdict |
| --- | --- | --- | --- | --- |
| `0a8b5be` | 38,622 | 36,615 | 814: 297, 776 | kept |
| `9eb5c88` | 38,680 | 36,734 | 810: 290, 810 | kept |

The others expired, or went with the destroyed machine before a second copy was due.

`scenarios/fleet-heal.toml` ran at `0a8b5be` as 4,162 real processes on four machines of eight AMD EPYC cores, with the
emulator on a fifth. It was run once, and the reference judge found nothing broken.

| figure | real processes | `sim`, at `7310962` |
| --- | --- | --- |
| readings and tasks delivered | all 212,255 and 608 | the same |
| backlog drained after the heal (floor 10.8 s) | 25.0 s | 24.1 s |
| p99 over the floor: readings, tasks | 24.7 s, 2.8 s | 23.9 s, 4.4 s |
| bytes on air | 600 MB | 503 MB |
| busiest radio; queue drops | 88%; 93 | 88%; 0 |
| CPU: nodes, emulator | 3.20 and 0.74 cores | |
| a node's peak PSS: median, most | 0.90 MB, 8.05 MB | |
| emulator late by, p99 | 3.1 ms | |

## The audit's own mistakes

- It demanded that every store empty. Nobody can know that the rest of a file burnt with its source.
- It gave a cancelled message 4 s to be `overdue`. The stated limit is 10 s.
- It knew no limit on keys. On separate machines a retry came 110 keys later at a node that keeps 100, as stated.
- Three runs lost a node to SIGHUP: they were started in the background of a shell that ended while that node was paused.
  The audit reported it as a node that ended by itself, which was true. Use `setsid`.

## Tests that were changed after they failed

| change | judgement | now |
| --- | --- | --- |
| A store's size bound went from 22 to 25 MB. | The cause was sound, a 4 MiB reserve, but the log could have grown by as much unseen. | The log is held to 20.64 MB, and the reserve to 4 MiB. |
| `fill` refilled after settling. | Needed on a full disk, where `free_bytes` promises 7/8 of what is left. It also let every test of the cap pass a store that refuses early. | `fill` makes one pass. Only full-disk tests repeat it, and their first pass on an empty disk must take 7/8. After removals the first pass took 1,249 of 1,747; nothing promises more. |
| The store's property tests had their seeds pinned, as a tear can count as a repair. | Wrong: the assertion was false, and pinning hid it. | No record may be lost, and repairs may not outnumber torn writes. Seeds are random; 6,000 cases of each passed. A new test keeps such repairs under 1 in 10,000 cuts; 200,000 cuts had none. |
| The fault search let each piece for a destroyed node go out once more in the quiet last minute. | Too loose. Of 11 seeds in 12,000 that needed it, 10 fell silent later. Seed 2761 sent 16 pieces every minute until their lifetime ended. | Such cases last 30 minutes longer, and must then be silent. The node is fixed. |
| "Owed by no synced disk" passes over a message that the record shows was already delivered. | Right. | |
| Holders and copies are read from running nodes, not their disks. | Stricter: a disk does not say what is a routing copy. The 60 s / 30 s check still covers holders of mere copies. | |
| A restart after a failed commit counts as a kill. | Right. | |
| Searched messages are capped at a third of their destination's store. | It narrows the search, to a stated limit. Without the cap, 6 of 3,000 seeds failed, only by not settling; the first has a 300 kB file. | |

The parsers' and the geometry's property tests also pin their seeds. Nothing in the log says that they ever failed.
