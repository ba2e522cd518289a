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

No run is known to have lost an accepted message without a stated excuse. None delivered one id twice or gave a false `delivered` or `expired`.

| finding | outcome |
| --- | --- |
| Settling `lacks` handed over one issuer's tasks in the order of their epochs' random names, not as issued. | Fixed. |
| A `lacks` task ran after a later task that had passed it while it was in doubt. | Fixed: [later tasks wait](tasks-in-doubt.md). |
| A message in doubt whose lifetime is over gets no final report, and cannot be settled. | Stated as a limit. |
| A rolled-back sensor still owed 74 delivered readings after 220 s. | Fixed: [mirrors ask again](doubt-is-not-final.md). |
| A relay still owed an overtaken task 378 s after it was accepted (`--seed 5 --rounds 3`). | Not diagnosed. It costs space until the lifetime ends. The same seed passed at `3dc495f`. |
| A rolled-back source raised `overdue` for readings that had been delivered, and nothing followed (`--seed 6`). | Fixed: it settles as `in_doubt`. |
| Three readings stalled on a mesh that was whole from 68 s. One arrived at 201 s, and two had not by 255 s (`--seed 6`, `3dc495f`). | Fixed: [a chain of holders ended in one that did not act](chains-and-probes.md). |
| After a post's outage of 130 s, receipts stopped for good on an idle mesh: 1,128 were missing, and five sensors each kept about 1,500 delivered readings (`--seed 2 --outage-s 130`, `ca44284`). | Fixed. Five of five such runs failed before, and none of five after. |
| A sensor with a 128 kB store forgot a key in 5.4 s, and an alert was delivered twice with no disk lost (`--seed 12 --rounds 3`). | Fixed: every key is kept for a minute. |
| A post that had been replaced twice kept 31 kB of a delivered file, and the relay that held all of it never sent the rest (`--seed 6 --rounds 3`, `5d82318`). | Fixed: [the old disk's notice now reaches its successor](doubt-is-not-final.md#part-of-a-delivered-file). |
| An issuer was rolled back to a copy taken as it accepted a task. It reported `overdue`, then `in_doubt`, although it had reported `delivered` and the device had lost nothing (3 runs of 51). | [Narrowed](#in-doubt-after-a-final-report), and then [fixed](old-disk-reports.md). |
| A source that had only crashed reported `in_doubt` for a file, 57 s after `delivered` (`--seed 6 --rounds 3`, `ae7e237`). | A [returning copy](old-disk-reports.md#after-a-plain-crash) does that, and no longer can. The audit now fails on it. |
| Three tasks that were cancelled with no path were `overdue` 5.9 to 8.6 s late (separate machines, `5e9c99b`). | Fixed in `9afa0f3`. They had been looked at only every 10 s. |

The receipts stopped after 128 runs of delivered readings in each flow, which is all that a notice holds. A fifth of the
readings had expired in between. The rest were to be told once the floor rose, but only a new message raised it.

Seed 6 shows the stalled chain only on some runs, so the old code was run as a control. At `140609f` a file accepted at
59 s stalled in two of four runs. From `ca44284` on, nothing stalled in its 22 runs.

At `ae7e237`, seeds 1 to 8, seeds 2 and 3 with `--outage-s 130`, and seed 12 with `--rounds 3` exited 0.
Seed 6 with `--rounds 3` failed on the part of a file.

The last audit on one machine was of `375f0d6`, with the stricter checks below. All eleven runs exited 0: seed 1 twice; seeds 6
(twice) and 24 to 28 with `--rounds 3`; and seeds 6 and 25 with `--rounds 3 --outage-s 130`, after which every store was empty.

## The audit of `5905029`

On one machine, seeds 201 to 210 ran with `--rounds 3`, and 206 and 207 also with `--outage-s 130`. Nine exited 0, and **207
failed**. Fifteen runs before them, of `221de8b` and `dc2e4d5`, had all passed. No check was changed and no run repeated.

Both findings follow one sequence: the issuer crashes, a device returns on an old disk, and 6 s later the issuer is replaced.

| seed | finding | outcome |
| --- | --- | --- |
| 207 | **One key had two fates.** A task accepted at 41.4 s waited behind tasks in doubt. At 47.35 s the new issuer sent a new task and then the retry. The device served the first try as `skipped`, and delivered the retry 10 ms later. It ran once, and the issuer's report was true. | Fixed in `f84e729`. The older checks fail on it too. |
| 210 | **Tasks waited for up to 127 s**, and ran 88.5 s after their path was whole, where 90 are allowed. An earlier task was missing, and may have run on the lost disk. The device waits 120 s past its end for the issuer's question, which a replaced issuer never asks. | Fixed in `f84e729`. The run passed only because other faults cut the path until 214 s. |

I looked at seed 210 while it was stalled, and took it for a retry and its first try waiting on each other. A test of that passed,
and the run then cleared, 128.5 s after the missing task of 8 s was accepted.

On separate machines every promise was kept. The network was [as before](#on-separate-machines), but for the successor, which had no added delay
or loss. In 350 s of load there were four power cuts of one machine and one of all twelve, three partitions (one of them one-way), two pauses,
two full disks, two clock steps of three days, and a machine destroyed behind a partition and replaced. It was run once.

| accepted | delivered | sent along a path 60 s old | stranded: promised, arrived | refusals: store, disk |
| --- | --- | --- | --- | --- |
| 45,484 | 43,812 | 16,501 | 834: 289, 652 | 147, 5 |

The others had expired or been cancelled, were retries, or went with the destroyed machine before a second copy was due. Of the messages
accepted from 60 s after the last fault, 99% arrived within 0.35 s and all within 2.1 s.

## The audit of `5dbc41a`

After the change to when a stalled link is abandoned, six runs went side by side on one machine, once each: seeds 301 to 305 with
`--rounds 3`, and 207 with `--rounds 3 --outage-s 130`. All six exited 0. That makes one failure in 31 runs.

**Seed 207's pass is not a fix.** The change does not touch retries, and a seed fixes the faults but not the timing of real
processes. Both findings above still stood. Only that run held fresh messages to the 30 s, 3,831 of them. The audit's links are not
congested, so it does not show that the change works, only that these runs broke no promise.

## The audits of `ea7907d` and `5c0bad4`

On one machine, seeds 207, 210 and 301 to 308 ran side by side with `--rounds 3 --outage-s 130`. Fixes from the fault search
landed in between, so they ran at three commits, once at each. All 30 runs exited 0, with the check of cancellations added.

| commit | accepted | delivered | sent along a path 60 s old | stranded: promised a second disk | retries under a new id | of those, a second message |
| --- | --- | --- | --- | --- | --- | --- |
| `ea7907d` | 431,525 | 396,817 | 47,072 | 1,599 | 610 | 91 |
| `9f8edb5` | 431,130 | 396,364 | 46,803 | 1,619 | 611 | 96 |
| `5c0bad4` | 431,762 | 396,919 | 47,275 | 1,609 | 610 | 93 |

At `5c0bad4` the second messages were 82 small readings whose first try was answered, and 11 files of which both ends had lost
their disks. Both are stated limits. None was among the 360 tasks or 60 alerts.

Both findings of `5905029` have been fixed since, and neither showed. At `5c0bad4`, ten tasks were retried whose first try was skipped, and none ran.
The longest that a task waited on a whole path was 6.0 s, in seed 210, where it had been 88.5 s. 436 cancellations were confirmed within
their lifetimes.

On separate machines the network and the faults were those of `5905029`, and the load ran for 400 s. Each commit below was run once.

| commit | accepted | delivered | sent along a path 60 s old | stranded: promised, arrived | refusals: store, disk | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `ea7907d` | 52,670 | 51,030 | 23,570 | 831: 283, 655 | 57, 7 | kept |
| `5c0bad4` | 53,172 | 51,498 | 23,943 | 837: 280, 663 | 49, 5 | kept |

Of the messages other than files that were accepted from 60 s after the last fault, 99% arrived within 0.32 s and all within 0.6 s.

## In doubt after a final report

Since `fc486e2` a destination remembers four runs of each outcome below its floor. Passing runs say little about a failure
that showed in 3 of 51, so two real nodes were driven straight at it. The issuer's disk is copied with a task outstanding. The
task is delivered, some later ones expire between delivered ones, and the issuer returns on the copy.

| later tasks that expired | last report at `a31057b` | at `f67ae31` |
| --- | --- | --- |
| 0 or 3 | `in_doubt` | `delivered` |
| 4, 5 or 8 | `in_doubt` | `in_doubt` |

It was never as rare as 3 in 51. The check excuses `in_doubt` if the destination loses a disk at any time after the message
was sent, even after the report, and each round ends with both posts having lost one. At `ae7e237`, a rolled-back sensor reported
`overdue` and `in_doubt` after a final report in 6 of 12 runs, for 1 to 35 messages each, and for 24 on seed 1, of which 6 had been `delivered`.

The check now ends its search for a loss at the report, and fails on any warning after a final report. On a record of
`3532528` that had passed (`--seed 6 --rounds 3`), it finds 17 false `in_doubt` and 38 `overdue` after a final report.

## A retry is one message

The application repeats its last key after each call that is cut off. After a lost disk that gets a new id, and the first
audit demanded that both ids be delivered. Once the node [recognised such retries](lost-keys.md), the audit failed. The
audit was wrong: it demanded a duplicate, and could not see one.

Leaving the second ids out of the record would have passed too, but would not check their receipts. So each id keeps its
own story, and shares only the delivery or the skip. On seed 6, of 20 retries under a new id:

| | recognised | small reading, first try answered | both disks lost | no excuse |
| --- | --- | --- | --- | --- |
| `140609f` | 0 | 5 | 1 | 14 |
| `ca44284` | 15 | 4 | 1 | 0 |

The two excuses stand because the design recognises duplicates by sequence number, and does not say that a key outlives its disk.

## The audit's excuses, reviewed

The audit's first author widened its checks after failures. A second held each against the brief and the design.

| excuse | verdict | now |
| --- | --- | --- |
| A task in doubt may be passed, and then skipped within its lifetime. | Looser than the brief. | Gone. The old code fails on it in four runs of four. |
| Any task lost with its issuer's disk may be skipped or passed. | Too wide. | Only once a task from after the loss runs. |
| `in_doubt` is final once the lifetime is over. | True, but too wide. | Not if the application settled it in time. |
| A cancelled message has 10 s to be `overdue`. | Looser than the design. | Gone. Partitions on separate machines then showed the delay, and the node was fixed. |
| Doubt may take in what was accepted 60 s after a loss. | Too wide for these links. | 10 s. |
| Newer keys may push a key out. | Looser than the design, and stated. | Only once it is a minute old. |
| A mirror of what was in doubt, or part of a burnt file, may linger. | Nothing promises otherwise. | Kept for the file. The mirror's went when [mirrors began to ask](doubt-is-not-final.md). |

One excuse is new: a task that ran before its device lost its disk may be served as `skipped` once its lifetime is over.
The design wants that entry before any task is passed.

A third auditor checked the second's own changes. The narrower checks changed no verdict on 62 earlier records.

| change | verdict | now |
| --- | --- | --- |
| A retry shares the delivery or the skip of its first try. | Right, but the retry of a skipped task needed no report. | It must be reported. |
| `skipped` for a task that ran before its device lost its disk. | Too wide: it covered a device that had since been told. | Not once the doubt was settled in time. |
| A result may be that of the try that ran. | Right. The tries are one message. | |
| Part of a burnt file may linger, even once its retry has arrived. | Right. Its custodian cannot know. | |
| Older: any loss of the source's disk excused a missing receipt. | Too wide. | Only a loss that took the message. |

The largest gap was in the faults. They come so thickly that no path was ever 60 s old while the load ran, so no fresh
message was held to the 30 s. `--outage-s 130` holds 3,800 to 6,800 to it, and found the stalled receipts on its first run.

## On separate machines

Twelve virtual machines of one core, with 5 ms of delay, 1% loss, 2% reordering and 1% duplicates. In 290 s of load there
were eight power cuts, three partitions (one of them one-way), two pauses, two full disks, two clock steps of three days,
and a machine destroyed behind a partition and replaced.

| commit | accepted | delivered | stranded on the destroyed machine: promised, arrived | verdict |
| --- | --- | --- | --- | --- |
| `0a8b5be` | 38,622 | 36,615 | 814: 297, 776 | kept |
| `9eb5c88` | 38,680 | 36,734 | 810: 290, 810 | kept |

The others expired, or went with the destroyed machine before a second copy was due.

Two later runs had the same network, and kept the load on for 100 s past the last fault. The first had six power cuts of one
machine and one of all twelve, three partitions, two pauses, two full disks, two clock steps, and a machine destroyed behind a partition
and replaced. The second repeated its first 215 s of faults on the fixed node, without the destroyed machine or the last power cut.

| commit | load | accepted | delivered | sent along a path 60 s old | stranded: promised, arrived | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `5e9c99b` | 430 s | 55,542 | 53,651 | 20,818 | 959: 394, 959 | three late `overdue`; all else kept |
| `9afa0f3` | 320 s | 41,781 | 39,968 | 8,250 | none | kept |

The others had expired or been cancelled, or were retries of what had arrived. Of the messages accepted from 60 s after the last
fault, 99% arrived within 0.35 s and all within 2.4 s. In the second run, six cancelled tasks were `overdue` within 0.01 s of their end.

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
- It forbade part of a burnt file to linger once a retry of that file had arrived. Nothing promises that.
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

### A second review

It covers every change to a test or checker from `140609f` to `a31057b`, and the earlier ones that nobody had reviewed.

| change | verdict | now |
| --- | --- | --- |
| The link's relay test: its bound on the stock went from 1.7 to 2.2 s. | Loosened, in step with the stock, which went from 1.5 to 2 s. The stock then fell to 1.8 s, and the bound stayed. Its first draft was never committed, so that cannot be compared. | The bound is 2 s. |
| Security: a rotated key is now announced; the rogue's own flows have floor 0; it can claim any role. | As strict. These are the corrections that the log and the journal show; any made before the first commit cannot be compared. | |
| `fill` stops after 20,000. | As strict: it then panics. | |
| `two_full_nodes_take_each_others_messages` stops after 1,000. | Loosened: it passes if a node never fills. | It asserts that both fill. |
| `orphan_duty` passes over a reading that was ever owed by no disk. | Loosened beyond its reason, which was half a reading. A whole one that survives as a spare copy is no longer demanded. | Only readings of several pieces. |
| The exhaustive check knows messages by body. | Stricter on duplicates, and it wipes in mid-submit. Loosened on ids: a key forgotten in a plain crash would pass. | By id, unless the source was wiped. |
| It allows "delivered and skipped" at a wiped destination. | Loosened. The design needs that for tasks, but it covers every class. | Tasks only. |
| Its application settles doubt. | As strict. The lab's applications still never settle. | |
| The fault search's quiet minute avoids the hour. | The test was wrong, but cases of an hour or more also get some minutes longer to settle. | Only silence waits for the hour. |
| A drill's device leaves `skipped` ids unsettled. | A new duty for applications, stated in `docs/api.md`. The checks are unchanged. | |
| The order checkers at a wiped device; six tests of waiting for one of overtaking; a cancelled message's `skipped` entry. | Stricter. | |
| Two routing tests made their searches urgent. | Loosened: no other search was held to their bounds. | They run both kinds. |
| A roll call's count of records went from 198 to 396. | The cost has doubled, with a second call by design. The count is still exact, and independent of the number of callers. | |
| The link's wire tests and fuzzers follow the new format. | As strict, for that format. They no longer draw stale acknowledgements, which are dropped unread, or a frame overtaken by more than 64. | |
| A lone record's sizes; chaos with both radios; the 270 s flap test no longer ignored. | Stricter. | |
| The roster's file; redb on a simulated disk; a test of floods that moved; new fields in literals. | As strict. | |

### A third review

It covers the changes from `4af3163` to `ae7e237`, and the tightenings that the second review asked for. No existing assertion,
limit, timing, workload or seed was loosened.

| change | verdict |
| --- | --- |
| The exhaustive check's ids and skips, `orphan_duty`, the full nodes' test, and the search's first end. | Tightened as asked. |
| Two tests of bulletins build their marks with a salt of 0. | As strict. |
| New tests of oversized records, routing and an old disk; two more kept seeds. | Stricter. The old disk's test has no expired task in between, so it misses the case above. |
| A new test of a crowd at a loaded hub holds it to 90% only from 20 s after the crowd arrives. | Looser than the design's "any 10 s". [link.md](../docs/internals/link.md) states the miss. |

### A fourth review

It covers the changes since `3532528`. Where a test's force was in question, the fix that it guards was taken out to see it fail.

| change | verdict | now |
| --- | --- | --- |
| The link leaves out a record that is too long, where it used to panic. | **Loosened, with no test edited.** The two `…_fits_in_a_record` tests relied on the panic, and passed with their fixes taken out. | They count the replies, and fail without the fixes. Debug builds assert the length again; a release build of the search does not. |
| The claim's test encodes the new manifest. | As strict: all 17 manifests are answered. | |
| `losses_on_an_idle_radio…` failed, and went from a median under 1.5 s and p99 under 3.5 s to 1.8 s and p90 under 3 s. | **Loosened.** The median is 1.51 s and p99 is 3.33 s; without echoes, 2.71 and 7.18. The first median limit was wrong: five crossings of 0.3 s take 1.5 s before any airtime. The p99 limit was sound. | p99 under 3.5 s again, p90 kept, and the median under 1.55 s. That is still 50 ms above the first limit. |
| `an_urgent_record_passes_a_backlog…` had its limits set after its first run. | It replaces nothing, and guards against regress, not a target. The wait is 0.26 s against a limit of 0.3, and 0.52 without the gaps. | |
| A message that is never accepted is excused if its source has no bytes for it. | **Loosened beyond its reason.** Refusing is right for a full store, but the sum counted messages accepted long after the refusal. | Excused only from when the store was that full. |
| The simulator's new rules for `in_doubt` and final reports. | Stricter, as there were none. But a loss at the source before the final report excused a doubt after it. | Only a later loss does. Any earlier loss at the destination still excuses a first `in_doubt`, where the audit allows 10 s. |
| The audit's rules for the same, and its excuse for a mirror that lingers, which is gone. | Stricter. | |
| `an_old_disk_at_the_issuer_hears_again…` no longer expects `overdue`. | Stricter: still exact, and that `overdue` took back a final report. | |
| The clock's bench saves the calendar as of each start. | As strict, but no property covered a later save, which is what a node does. | The property draws both; 50,000 cases passed. |
| Seed 277615 was left out of a new seed test. | No test lost it, but **it still fails**: 78 readings are never accepted. The search does not excuse it, and [lists it](fault-search.md#what-is-left). | |
| The link's test mesh gives no number to a record that is too long, and records stalls. | As strict. | |
| The test of a position's text form covers the last alert too. | Stricter. | |
| The tests of lost disks were parted into four files. | As strict: no other body changed. | |

The audit itself lacked five checks, each of a sentence in the docs: a batch keeps its order; `store_full` and `disk_full` are
true; a doubt settles even with no receipt asked for; and a retry of the last task or alert is known though both disks are lost.

### The median limit of 1.55 s, checked

The fourth review set this limit in `losses_on_an_idle_radio…`, so it needed a check of its own. The test is deterministic, and gives
a median of 1.5102 s, p90 of 2.65 s and p99 of 3.33 s.

- **It is strict enough for what the test claims.** The allowance is at most 3,840 bytes of a 10,000-byte burst, so the median record needs
  credit. With one repair that is five crossings, or 1.5 s. One more crossing (0.3 s) or a delayed acknowledgement (0.45 s) would fail it.
- **It is not as strict as the first limit, nor as it could be.** Airtime explains about 10 ms over 1.5 s, and one lump of credit 16 ms more.
  That supports 1.53 s. The last 20 ms have no reason. The limit has since been tightened to that.
- A limit of 1.5 s cannot be met with a repair, but it is no physical floor: a link that spared most records the repair would meet it.

### A fifth review

It covers the changes since `8474423`. Nothing in `.ci/` or `clients/` changed, and no kept seed was dropped.

| change | verdict | now |
| --- | --- | --- |
| The search's checker adds heads, 6% and 5 KiB of notes to what a refusing source must keep (`acce495`). | **Loosened, with reason.** A store of 100 kB may refuse beside 65.5 kB, where it was 79.7. The old sum was wrong, as no store holds bodies alone. The figures are the node's own, so the search cannot say that they are too generous. It is stricter on messages of over a quarter of the cap, which were never demanded. | Kept. Of 92 seeds that the journals name, 9 pass only by this row and the next two. In seeds 3,000,000 to 3,059,999 they change no verdict. |
| It lets a task of over 6 KiB leave 6 KiB. | Loosened. Seeds 277615 and 8521289 pass by it: a second task of 43 kB is refused though it would just fit. In the first, taking it had shut out readings for a reachable node, which the design forbids. | Kept, and a stated limit. |
| It counts what the source holds in doubt as a destination. | **Loosened beyond its reason.** It counted all that was reported in doubt, so enough of that excused any refusal. A destination holds at most 68%. | At most 68%. It still counts from the loss, not from each arrival. |
| `a_task_reported_expired_does_not_run…` was replaced, as an unread cancellation is no longer confirmed (`d4a270b`). | The test was wrong for the new promise, and both cases keep its last assertion. But the unread case no longer demanded any report. | Both must end `expired`, with a `skipped` entry. |
| The order test's late device reads and acknowledges its `skipped` entry (`713116f`). | It follows the same promise, and now asserts the entry. `reports` has a test that the report waits, and comes at the lifetime's end anyway. | |
| The audit dates a retry's `overdue` and last `in_doubt` from a first try that was skipped (`b9893e4`, `178e4b9`). | The check was wrong: the two ids are one message. It applies only after the skip was seen, and never before the first try's own end. | |
| The audit ends a fault before it starts the node. | Stricter by milliseconds. | |
| `fill_with_tasks` in `full_stores`. | As strict: the same two lines, moved. | |
| The link's median limit went to 1.53 s. | Stricter. | |
| The clock's bench, the rogue and the link's fuzzer follow new signatures. | As strict. | |

Two tests in `crates/cli/tests/node` failed once each at a load average near 400, and were neither changed nor traced. In
`the_post_learns_from_its_applications_reads…` the map lagged the read. In `readers_that_take_no_reply…` the extra reader was not refused.

The fixes from `9f8edb5` to `5c0bad4` only add tests, and give one a new argument.

The audit had no check of one new promise, that a cancellation is confirmed only after the application has had `skipped`. The new check
fails on two records of `5905029`, for 3 and 4 tasks, as it should.

## Seed 1 on a starved machine

Some 700 runs of seed 1 passed on a busy machine but for the two faults in [stranded-parts.md](stranded-parts.md) and
[files-that-restart.md](files-that-restart.md). Then, for two minutes, the machine was so overloaded that calls took about a second, and 37 runs
failed together. Each cause but the last was staged in `slow_recovery`, where it failed before its fix.

| runs | what happened | cause | fix |
| --- | --- | --- | --- |
| 37 | A reading that the application had said it lacked ended `in_doubt`, not `expired`. | Its entry waited behind a backlog and was withdrawn as too old. The source's question then saw only that it was older than the loss. | What has had an entry since the loss is not in doubt. |
| 3 | A task with an hour to live was skipped after the application asked for it. | The next number was a retry, which took its first try's `delivered` out of turn. That looked like a later task having run. | The ledger remembers such retries. It does so in memory, so a restart in between still skips the task, and reports that truly. |
| 2 | An issuer's new tasks waited behind a gap to the end of the run. | The first listed a task from the issuer's old disk, which the device's lost disk had run. A relay's notice then settled that one, and the issuer says so only when a task is reported in doubt, which a new one is not. | A device that waits for a task that its lost disk may have run tells the issuer, after 5 s and at doubling waits. Reusing the request for a voucher lost: its answer is about the wrong flow, and is asked for only once. |
| 3 | The retry of a cancelled task was `overdue` an hour early. | The check was wrong. It let the first id be overdue from its cancellation, and the retry be skipped with it, but not be overdue. | The check dates a retry's end from a first try that was skipped. |

To bring this about at will, six audits were then pinned to each core. Before the fixes, 12 runs of 12 failed. After them, three more
causes showed in some 240 runs, half of them pinned.

| runs | what happened | cause | fix |
| --- | --- | --- | --- |
| 1 | An issuer on an old disk kept a task that had run, for its whole lifetime. | It had since told its wiped device that the task was settled. The device recorded a doubt with no message, which nobody could settle. | The device raises the flow's floor over such tasks, when nothing open lies below them. |
| 2 | A neighbour of the source kept readings that had been settled. | A queued notice was replaced by the next for its flow, though an answer speaks only of some pieces. The records show the effect only; the cause was staged in the node's `chains` tests. | The earlier notice goes too if it tells more. Slow probes from the middle of a chain were built first and dropped: they need a route, which a mirror may lack, and cost heal-narrow 0.3% more air. |
| 2 | The checks misread a retry's last `in_doubt`, and a task that was accepted just as its issuer came back. | The first is the wrong check above, in a second place. In the second, the fault's end was noted after the node had been started. | Both are corrected in the audit. |

With up to ten audits on a core, calls to nodes took as long as 26 s, and 28 runs saw `overdue` later than the 4 s that the check allows.
The limit was left as it is. Three of those runs broke other checks too. In two, the client seems to have read a reply only after its
node had lost its disk and come back, so that the message looked newer than the loss. In the third, a source on an old disk reported
`expired` and then `in_doubt` after its destination was replaced. That too was the client's delay. It noted the `expired` 4 to 7 s after
the source had restarted, but it was still working through reports of the lost disk: it had noted the two before them while the node was down, and the
restarted node later repeated the eight that followed. So both ends lost their disks after the final report, which is the stated exception.

With all the fixes, none of 201 runs failed, of which 45 were pinned three to a core.

## 0.3.0: impolite applications

The audit of 0.2.0 passed while users found a dozen wrong answers, because its applications took each page whole and at once. They now
drop part of a page, peek, outlast a lifetime, lose their position, reuse keys, present records and leave tasks in doubt, with watchers
beside them. The original faults are unchanged, but for one sensor whose reports go unread before its wipe.

### The edits that came with the fixes

| edit | verdict | now |
| --- | --- | --- |
| `keys.py` and its excuses went, and every message was booked. | Stricter, but nothing tried a plain key any more. | Alerts go under keys, and all traffic does before an upgrade. |
| Every repeat began a message's lifetime afresh. | Loosened: it hid a late delivery or a late `overdue`. | Only a repeat that is called new, after a fault of its source. |
| Any refusal passed for `wrong_booking`. | Too loose. | The cause is checked. |
| `given_up` excused any task skipped a minute after a loss. | Loosened beyond its reason: these applications settled at once, so it excused dropping a task that they had asked for. | Not if it was settled and its issuer was in reach for 30 s. The minute has an upper bound too. |

### What it found

| what happened | it takes | state |
| --- | --- | --- |
| A task that never ran was reported `delivered`. | Its first reply is lost, the disk is copied, it is acknowledged as `skipped`, and the copy comes back. The next page's position has lost the mark that said so. | mended |
| A task from before its issuer's rollback ran after one from after it. | A retry of its booking behind the newer one. After a wipe it is skipped, but not after two. | open |
| New tasks waited behind a gap to the end of the run. | The same steps, to a device that had just been wiped (seed 53). | open |
| A new task was skipped at once, with no later one. | A retry just after its issuer's rollback (seed 33). | mended in `c8917c9`; not audited since |
| Unread final reports died with their disk. | A full 128 kB source (seeds 33, 44 and 55). | open |
| The issuer or its mirror kept tasks that had been skipped in doubt. | The issuer is down, replaced or rolled back when the minute ends. One run in four. | open |
| A watcher missed an `overdue`, and was not told. | A replaced issuer retries a task, and `in_doubt` follows at once (seeds 23 and 51). | open |
| A fresh task waited 150 s on a steady link, behind an `overdue` one. | Every machine loses power for 150 s, with right clocks. | open |
| A task is withheld, and `trace` blames the link. | Both ends reboot, one with its clock ahead, and no third node is up. | open |
| A task was handed over 87 s after its lifetime, and after `overdue`. | A crash 5 s after it was first served. | mended |
| A cancelled task had no `overdue` at its end. | Its issuer has rebooted and met nobody. | mended |
| Keyed alerts were refused after an upgrade. | A 128 kB store that 0.2.0 had filled with keys. | mended |

A process that restarts keeps its machine's boot id, so neither the audit nor `run` tries a real reboot. The cases above that need one
bind another boot id over `/proc/sys/kernel/random/boot_id`, in a mount namespace of the node's own.

The new checks were wrong five times. A keyed retry after a lost disk is a second message, with no place in its batch. A slow
application acknowledges later than it takes, so an old disk can have a task that had run. A reader with no position gets its repeats over
several pages. A task that is retried behind a newer one is skipped before that one runs. And a watcher may see a task twice, as no page says otherwise.
The audit also did not know `too_many_keys`, nor follow its upgrade step. Three early runs were void: their shell ended while a node was
stopped, and the node got SIGHUP.

### Tests and rules that changed since 0.2.0

| change | was the old one wrong or outdated? | is the new one as strict? |
| --- | --- | --- |
| The checker's `lost_its_page`, and its twin in `explore/case.rs`. | In part: what may have been served cannot be `expired`. | **No.** Any fault between offer and skip will do, even after the lifetime or before a copy can have come. The simulator knows which replies it dropped. The reference judge has no such excuse. |
| The drill's `lost_its_page`. | The same. | **No.** Any fault in the whole run will do. |
| The drill's `may_have_given_up`. | Outdated by the minute of doubt. | **No.** Any `skipped` entry will do, of any task and at any time, even at a device that presents its record. |
| Two tests of retried tasks gained a second wipe, and kept their assertions. | Yes: they rested on a bug. | **No.** They now demand the same wrong order after two losses. A skip would be true in both of the histories that look alike. |
| The search gave 500 bytes of store for each start of a source. | | **No.** It hid the limit on remembered starts, and was taken out. |
| The checker's `given_up`. | Outdated by the minute of doubt. | Yes. It is the reference judge's rule, and a new duty bounds the delay. `skipped` before a delivery is no longer excused. |
| `full_stores`: 70 keyed readings were demanded, where it was 170. | No. Stuck tasks had taken the keys' room. | **No.** The node was mended, and 170 is back. |
| `lost_keys.rs` became `bookings.rs` and `keys.rs`. `application.rs`, `old_sources` and the drill's operator use bookings. | Outdated: a key now ends with its disk. | Yes. Each case but those of matching a key by clocks has a booked twin. |
| `lost_tasks` and `lost_disks` settle within the minute, and two lifetimes were cut to 50 s. | Outdated by the minute. | Yes. The margins round each deadline are as narrow, and `await_doubt` keeps the old limit. |
| An old task's `skipped` needs the issuer's word if the application had no position. | Outdated: the old answer came from a clock. | Yes. It still never runs. |
| Three clock tests were replaced and three adapted. `needless_doubt` sets its clock earlier. | Outdated: no wall clock deletes. | Stricter: the property has no tolerance and no bound on the time off. |
| The checker's `ageless` and the drill's `forgotten` went. | | Stricter. |
| The time to send includes each frame's overhead, and hops on a shared channel take turns. | Outdated by real radios. | The same on ideal ones. |
| Found seeds became scripts. The first 300 seeds became 400 of a new generator. | Seeds changed meaning with the generator. | Yes: scripts play at several timings. |
| A task whose reply was cut off ends `in_doubt`, where it ran late. | Wrong: it started after `overdue`. | Stricter. |
| The search waits 600 s for a case, not 60. | Outdated by meshes of 300. | It finds the same hangs, later. |
| The two tests of `floods.rs` went, and two follow the new record. | Their code went. | Yes: `names.rs` and `many_searches_at_once…` cover them. |
| The post's tests need no reader, and `recv` keeps a large body. GPX, number and settings cases follow what is now read. | Outdated by those fixes. | Yes. Each refusal that went has another in its place. |
| In `time_off_ends_a_lifetime…` the device is off for the whole hour. | Wrong: having run through it, it now proves the time off. | Yes. The assertions are the same. |
| The link's tests. | | No limit, timing or seed has changed. They follow new signatures. |

## Unread reports in the smallest store

Seed 1 lost 19 unread reports with the disk of its 128 kB sensor. Lodged reports could take 3% of a store, about a dozen lodgings. With 10%, six runs of that seed kept every promise.
Six runs of the old build beside them had not ended after 150 s, which is how a run behaves when something is missing. A longer spell with no reader will still pass the limit.

## 0.3.0: the best post, reboots and one channel

The audit did not send to the best post or to all posts, never rebooted a node, and gave each link the air to itself. It now does all of
these. The new streams draw from dice of their own, so each seed keeps its faults and its old traffic.

`audit/one-channel` puts all UDP through one queue in the kernel. The project's emulator models earshot better, but it serves only `run`, and
the audit shares no code with what it checks. The load takes about 3.5 Mbit/s of that channel.

### What it found

| what happened | it takes | state |
| --- | --- | --- |
| A wiped node waited for an operator, for ever. | Any backup of its folder before the wipe, or a `noatime` disk. `run` hid it by marking its wipes. | mended in `b06ada7` |
| A task with an hour to live was skipped at once. | Both ends reboot two days ahead. | mended in `2279391` |
| Unread final reports died with their disk, though a relay with room was in reach (seed 74, `--rounds 2`). | The first neighbour that is asked is silent or full. The next was asked only after 30 s. | mended in `aeb737f` |
| Ten files took over 30 s on a connected path (seed 66, `--outage-s 130`). | One channel of 4 Mbit/s, which the load nearly fills. Tasks, alerts and readings were all in time. | A stated limit. The check was left as it is, so that run fails. |

### The audit's five corrections, read again

| correction | verdict | now |
| --- | --- | --- |
| A keyed retry after a lost disk has no place in its batch. | Right. | |
| A slow application acknowledges later than it takes. | Right. It covers only a recorded nap. | |
| A reader with no position gets its repeats over several pages. | Too loose: an id that did not come again could repeat unseen for the rest of the run. | Only until a later page has none of them. |
| A task that is retried behind a newer one is skipped before that one runs. | Outdated: a retry now has its booking's place. | Gone. No verdict on seven records changed. |
| A watcher may see a task twice. | It excused a fault of the node, since mended. | Gone. |

### Tests and rules that changed since `0943f1f`

| change | verdict | now |
| --- | --- | --- |
| A doubt is excused only for what was served, or about to be (`f4077b6`). | Stricter. | |
| "About to be" was widened three times (`c71312d`, `060d32a`, `b0d7c63`). | **Too loose.** Each seed's own case is sound, but a read is always waiting, so a death in any commit excused all that the node held, even out of turn or past its lifetime. | Only entries below the disk's mark of what was served. That mark is the node's own, so one that is raised too far goes unseen. |
| The last minute may carry what was accepted in the last 90 s (`7861db8`). | The old rule was wrong for a source whose destination is destroyed. **Too loose** for any other, which should have recovered. | Only a source with traffic for a lost disk. |
| Retried tasks expect a skip (`4bb6bfa`). | Stricter. The histories that look alike are all played. | |
| Two agreeing clocks may end a task (`ebe56d7`). | **Wrong.** It pinned a deletion by wall clocks. | The old test is back. |
| A flood of starts need not be refused; the bound on their store rose from 40,000 to 50,667 bytes (`ebe56d7`). | Rightly changed. The refusal was the lock-out, and the bound is the stated limit. | |
| A moved store is waited for, and `run` marks its wipes (`343f8fd`). | The first is right. The second was **too loose**. | `run` leaves a bare folder. |
| A slow reader gets time for each message of a full source (`2279391`). | The test was wrong, but only for a source that is full of doubt. | Only after the reader's lost disk. |
| A test of two clocks dropped the branch that failed (`2279391`). | **Too loose.** It was a fault of the node. | Mended, and the branch is back. |
| The best post and alerts in the checker and its targets; the tests of copies, queries, lookups and a guessed age. | As strict, or rightly changed. | |
| An old disk that missed a skip reports `in_doubt` alone. | Right: it may have given a final report already. | |

While those fixes came in, 26 runs on `e043d9d`, `2279391` and `ed31925` were each made once, and only seeds 66 and 74 failed. One of them was on twelve
machines, through power cuts, partitions, a full disk and a clock three days ahead. [Figures](../docs/figures.md#faults) has the runs of the release.

On `3ceadda`, one run in nine failed: seed 92, with an upgrade. Three tasks with an hour to live were skipped 28 s after acceptance, and their issuer had been replaced 4 to 5 s after accepting them. No newer task ran
for another 32 s. The reports were true and order held. We suspect the 15 s for which a new task waits for a lost one, and have not traced it. The same seed passed on `5729bff`.

Seed 66 nearly fills one shared channel. Only files were late, but more than before: 19 against 10, and the readings' median wait rose from 0.9 to 5.1 s, in one run each.
