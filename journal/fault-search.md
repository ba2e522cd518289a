# What the fault search, and reading, found in the node

The node was written before any test of it. The first search failed 784 of 10,000 seeds. None was a loss or a duplicate;
the wrong answers came later, from deeper searches and from reading. The seeds are in `crates/lab/tests/promises/seeds.rs`.

| after | seeds failed |
| --- | --- |
| nothing | 784 of 10,000 |
| reports, ages and room at the destination | 48 of 10,000 |
| room on relays | 73 of 30,000, of which 65 left a spare copy behind |
| holders of spares search once all is still | 5 of 15,000 |
| all of the below, at a049c65 | 51 of 100,000 |

## Reports

A cancelled message lost its lifetime when it became a short note, so it was never `overdue` (631 seeds). Raising
`overdue` at the cancellation would be simpler, but it says "cannot start now", and a cancelled task still can. The note
keeps the deadline.

I first let a cancellation of something that had never left be `expired` at once. An old disk at the source brings the
message back within its lifetime, so that report could be false. Only the destination makes a cancellation final.

A task lists its predecessors in merged spans, and a span took the latest deadline. A 5 s task beside a 30-day one was
waited for for 30 days. Spans now merge only while deadlines rise. That was not enough: a wiped device cannot skip a
missing task by itself, and nobody told it of one that had expired at its source. Now the source does.

Reports are appended before the application's first read, so after a rollback the log could grow past the reader's old
position and make it look valid (seed 29373, one receipt lost). The end of each start is now fixed when the next begins.

## Room

Most liveness failures were stores full of things that waited for something that did not fit.

| full of | waiting for | cure |
| --- | --- | --- |
| later tasks, at the device | their predecessor | A task leaves room for the largest that it waits for. |
| later tasks, on a relay | the same | A relay always takes a piece below all that it is trying to pass on. |
| the mirror of a file, on its only path | the rest of the file | Keeping a piece that is already here is checked like taking one. |
| spares | a commit, the only thing that evicted them | A refusal evicts too. |
| own messages, at both ends | each other | A trickle always reaches the inbox. |
| messages in doubt | the operator | They stop at 68%. |

My first version of the third checked again after storing a run. The mirror then refused, evicted and asked for the same
pieces every 15 s (seed 2761). I did not see it, because I had just let the search allow one more sending of each piece
for a destroyed node. That allowance was wrong, and such cases now run longer instead.

For messages in doubt I weighed dropping their bodies. Their keepers would then have to be woken when the doubt is settled,
and the list that the application settles from would be incomplete. Refusing needs neither.

A disk that another program had filled stopped the node for good: a release needs a note first, and only removals could
use the store's reserve. The search missed it because its disks fill for 15 s. Notes may now use half of the reserve.

## Clocks

Reading found the two worst. A sensor that boots in 1970, is set by GPS and restarts saw decades of time off, confirmed by
any neighbour, and deleted everything. And a board with no clock, which resumes from the time at which it stopped, ran
stale tasks. So a calendar that nobody has attested believes at most 15 minutes off, and tasks from before a restart wait
for a neighbour. The 15 minutes is a judgement: with none, a node that had met nobody would be late with every final
report after an ordinary restart.

The search then found what my changes had missed. Capping an earlier guess to fit a later total gave the real gap no length
(6441). Treating every jump as a contradiction widened bounds enough to raise `overdue` early (7496). A hello held up by
loss looked like a wrong clock (13292; inferred from the shrunk case, not traced).

## Damage

Notes are written twice, side by side, so one bad sector can take both copies of a ledger, and then a message is
delivered again. Treating all damage as a lost disk is safe, but one spoilt piece would put a whole post in doubt. Each
commit that changes the inbox's notes now carries a sum of their hashes, and only a wrong sum counts as a loss.

## The last 43

| seeds | symptom | cure |
| --- | --- | --- |
| 20 | a large message never arrives | [through memory](full-destinations.md) |
| 6 | a source full of doubt refuses | the same page |
| 4 | delivered twice | [marks](lost-keys.md) |
| 1 | a task passes its predecessor | [it waits](tasks-in-doubt.md) |
| 1 | a false `expired` | below |
| 2 | an early `overdue` | below |
| 5 | a piece on air in the last minute | The search was wrong: a lifetime of an hour ended in that minute. Such cases now run longer. |
| 4 | other noise and leftovers | One was a task that a full node could not list as in doubt. The rest went with changes to routing, untraced. |

I had blamed the false `expired` (36865) on the old disk, and planned to hold messages back after a rollback. The cause was
simpler. The clock had jumped back years, the calendar knew by how much, and the restart still guessed no time off.

A jump of 30 s before a restart can be read in two ways, and `overdue` took the older. It now takes the likelier, but waits
at most 40 s past the other, since it is due within 60.

## Drills

Orders and results were outside the search. The order code now runs against a small trait, so the search drives the real
thing. Ten thousand drills found nothing, so I planted bugs and ran 3,000:

| planted bug | drills failed |
| --- | --- |
| a receipt undoes a result | 546 |
| `overdue` is shown as `expired` | 75 |
| a member's task has no key | 70 |
| the members' answers are not saved | 41 |
| a task passes one in doubt | 28 |
| a result is acknowledged before its sync | 1 |

The next 24,000 found a cancelled task that ran after a rollback, and a link that carried only one way after a pause.

## A round of reshuffling

Every change to routing or the link changes the timing of every seed, so each full run found a new few. Three were wrong
answers. A task whose receipt had come was served as `skipped`, by my own new code (66636). And twice a stale task ran,
because the guess at a restart took the earlier of two clocks, which I had chosen so that a wrong one could not raise
`overdue` (95956, 125872). The upper bound now takes the later, and `overdue` leaves that part out.

The search never saw receipts stop after 128 holes in a flow, since no case has that many messages. The audit did.

## Fresh seeds

A clean run of seeds that were fixed says little, so the search moved on to 200,000 and up. Any change reshuffles a
seed's timing, and a seed that passes afterwards proves nothing. I therefore played each failing case with 40 or 100 other
seeds for the air and the nodes, and counted failures before and after.

| case | cause | cure | failed before | after |
| --- | --- | --- | --- | --- |
| 1000072945 | Answers followed the newest frame. Grants on a quick radio overtook all data on a slow one, so they stayed there. | Follow the newest frame that asks for an answer. | 26% | 0 |
| 127469, 247519, 314889, 22767 | At 29% loss a hop took 3 to 8 s on a 0.6 s round trip, with the radio idle. | Echo the tail of a burst. | 100%, 87%, 69%, 5% | 0 |
| 292604 | **A live task was skipped.** Two restarts confirmed only in sum gave the first a length of zero. That is right for an age, and wrong between two stamps. | The sum bounds each. | 99% | 0 |
| 255107, 312639 | A guessed age stuck to the destination's copy, which could then never run. | The destination refuses it, and the chain is refilled. | 100%, 98% | 0 |
| 636943 | True bounds were too wide to order two starts of an issuer. | A task names the earlier starts. | 95% | 0 |
| 231595, 449752 | Time that had run counted as time off, and put new messages in doubt. | The calendar records when it was saved. | 96%, 100% | 0 |
| 645146 | A wild jump after a restart raised `overdue`. | Warn by the reading from before the jump. | 100% | 0 |
| 361488, 458545, 411198 | A destination full of doubt remembered 16 runs of refusals, and asked for the rest for ever. | It remembers sets. | 100%, 85%, 49% | 0 |
| 418870 | The short last piece of a file made the mean piece fit. | Assume a full piece. | 59% | 0 |
| 359571 | Keys took the room of a trickle. | It may go to 94%. | 100% | 0 |
| 870533, 1000866004 | **Live tasks were deleted.** Two clocks were 19 years wrong alike, and their return during a restart counted as time off. | The calendar remembers a move of months. | 92%, 55% | 0 |
| 1000036897 | **An order ran twice.** A date from before the last task made the device forget it. | That counts as an age of zero. | 28% | 0 |
| 878498 | With no fault at all, a search never reached a hub. Two sensors each left it to a neighbour that was behind them on a faster radio. | Defer only to one that is no farther. | 65% | 0 |
| 933106 | A file had arrived, and for 600 s nobody searched for its receipt. | Its holders search. | 100% | 0 |

Making the bounds true for 292604 turned a wrong answer into a stall, there and in drill 1000014599, which is why tasks now
name earlier starts. A counter of starts would be smaller, but an old disk counts again from an earlier number. Raising the
trickle's level left too little to obey a control message (794683), which asked for 8 kB where it needs 3.

Seeds 109698 and 426701 were the checker's fault. One asked a 256,000-byte store, with 204,800 for records, to hold five
tasks of 42,666. The other asked 128,000 to hold two of 65,536. The checker now does that sum.

### Large tasks through a small relay

Six tasks of 64 KiB through a 128 kB relay took 170 to 260 s, on loss-free links of 1 Mbit/s and 300 ms. They now take 37 to 51.

- Pieces that had never left went unasked, ahead of earlier ones that needed an offer, and kept going after refusals.
- Spares counted against the flow's share, though they make way.
- A gap was filled one piece to the round trip.
- One burst of refusals took the wait straight to 4 s.

With those four mended, 4 runs in 10 deadlocked. The slowness had hidden that later tasks could fill the room kept for gaps
whenever all were on offer. A time limit on "still refusing" then broke the message that passes through memory (4343, 15 of
40). The relay now remembers which pieces were refused. I also tried asking only for what fits beside what is already
coming. It saved 17 s without loss and cost up to 12 with it, so it is not done.

### Stores that are full for good

Each cure in `room.rs` had kept a little more room for one more kind of piece, and each such room could itself be filled.
So the front of a flow now needs none: it [passes through memory](full-destinations.md), unsigned.

| case | cause | cure | failed of 40, before | after |
| --- | --- | --- | --- | --- |
| 1048389, 775272 | A 128 kB relay held tasks from a later start, and could not hold their predecessor whole for a full device. | Through the relay's memory. | 40, 35 | 0, 0 |
| 1039978 | Its own tasks left a destination no room for one reading. | Through its memory. | 40 | 3 |
| 1036317 | Keys alone kept a 70 kB file out of an empty store for an hour. | The only message in a store gets the level of a trickle. | 40 | 0 |

One timing of 1039978 showed a deadlock that needs no fault. An acknowledgement writes a mark for each keyed message
before it frees any, so a store full of small tasks could not be acknowledged in one page. It now goes in halves.

## What is left

Seeds 1,000,000 to 1,099,999 had never been played. At ce5aaa1, 5 of them failed, and 1 of their 33,333 drills. They are
mended or listed below: see [lost keys](lost-keys.md), [tasks in doubt](tasks-in-doubt.md) and [full stores](stalls-in-full-stores.md).
Before this work, seeds 200,000 to 499,999 and their drills failed 25 times, so the rate has hardly
moved: the tail is long, and each pass finds other kinds. None of these is excused.

| seeds | symptom | cause |
| --- | --- | --- |
| 120750 | **A 64 KiB task is lost:** no second copy in 92 s. | 20 kbit/s, with 30% of datagrams up to 20 s late. The link takes those for losses and moves 890 bytes a second. It was 744 while late frames were charged twice. Waiting for them gave 1,090, and 87% still failed, since meeting and choosing a mirror take up to a minute. |
| 3885538 | A task is refused until a lifetime ends. | A source that lost its disk is handed back 20 of the 32 pieces of its old task, and keeps them. Its next 64 KiB task does not fit. 19 timings of 40. |
| 550450 | The last of six 64 KiB tasks is seconds late. | Two hops at 29% loss through a 128 kB relay. 9 timings of 200, so its seed test depends on its timing. |
| 6784030, 8174418 | Pieces are still on air at the end. | In 6784030 a source full of doubt sends two readings to a round trip of a minute. In 8174418 (14 timings of 40) a nearly empty 128 kB device refuses a 42 kB task in doubt until it expires, probably because it also keeps room for a cancelled predecessor. |
| 8835362 | A reading stays in doubt, though it is newer than the loss. | Its destination lost its disk, and its clock then went wrong twice. 8 timings of 40. Not traced. |
| 8815414 | The same. | A device goes on asking an issuer that lost its disk, ever more slowly, and one question falls in the last minute. Not traced further. |
| 941725 | `in_doubt` in place of `expired`. | The destination cannot prove how long it was off. See [needless doubt](needless-doubt.md). |
| 914776 | Half a file is sent again. | The word that it has arrived took over 2.5 s. |

Seed 1165903 is [mended](second-copies-behind-fresh-readings.md). Seed 831835, a late reading, has failed on two builds, and passed in 40 other timings. It was not traced.

### Seeds from 4,000,000

Of 60,000 at e3a9245, 4055640 loses a 64 KiB task with its source, on a link that [could not have carried everything](second-copies-behind-tasks.md).
Of 100,000 from 5,000,000 at 5905029, 5033127 is [mended](stalls-in-full-stores.md). In 5047494 a question for a burnt post
was copied once more in the last minute. That was 1 timing of 40 and is now none, but it was not traced.
Of 100,000 from 7,000,000 at 5dbc41a, 7038755 has [no `overdue`](needless-doubt.md#what-is-left), and 7052793 is
[mended](clocks-that-jump.md). So is 7060875, where two neighbours were an hour ahead alike.

### Seeds from 2,000,000

Seeds 2,000,000 to 2,014,999 were played at 221de8b, those to 2,114,999 with the change of 1c0609c, and those to 2,199,999 at
e3a9245. Ten of the 200,000 failed, and one of their 66,667 drills. Drills 1,002,200,000 to 1,002,299,999 all passed. No
message was delivered twice or out of order. Of the stalls, 2052459, 2055798 and 2176550 are
[mended](stalls-in-full-stores.md), and 2186102 is listed above. 2175974, a task whose age stayed a guess, went with the changes to
clocks. 2128836 and 2197565 already passed in 40 timings at 8474423, and were not traced.

### Seeds from 9,000,000

The 100,000 seeds from 9,000,000 gave four failures at ea7907d. Three seeds are known. The fourth failure is either a seed
whose number is not recorded here, or 9097719 again, which fails under two headings.

| seed | symptom | cause |
| --- | --- | --- |
| 9097719 | **Three readings are lost with their source,** after 39 s beside a neighbour with room. | Mended, as below. |
| 9022162 | A piece is on air in the last minute. | A post on an old disk has tasks in doubt, and sends their issuer a control message ever more slowly. One falls at 615 s of 670. It looks like 8815414. Not mended. |
| 9087595 | A reading stays in doubt, though it is 20 s newer than the loss. | Its destination lost its disk on a clock 30 s ahead, and its source restarted with no neighbour. It looks like 8835362. Not mended. |

In 9097719 the source chose as its mirror a neighbour that had gone out of earshot 7 s before. The link had stalled, so the flow
never had its turn. A parting replanned only the flows that had a dealing with that neighbour, and a dealing begins at the first
turn. With no route and no alarm, the flow never looked at its other neighbour. The first suspect was the passing of pieces
through a full relay's memory, but no store was full, and no piece was ever sent.

A parting now also replans every flow that was waiting for a turn with that neighbour, whatever for. Replanning all flows would do
too, but a carrier holds thousands and parts from sensors all the time.

With that mended, 1 of the 40,000 seeds from 8,960,000 failed, as it did at ea7907d. In 8984859 **two tasks are lost with their
source.** It chose as its mirror a neighbour behind 60% loss and 1 s of delay. The meeting went on, no answer came before the source burnt, and
an open request kept it from asking its other neighbour. Now one that answers nothing for 10 s is passed over, and none of the
40,000 fails. Beside one good link and one such, a reading was on one disk after 30 s in 3 timings of 100, and is now in none.
The price is a spare mirror when the answer was only late. The two changes together add 0.2% to the bytes on air in
copy-pressure and 0.5% in slow-day, and nothing in flap, valley, heal-storm or heal-narrow (seed 51 of each).

### Seeds from 9,200,000

These failed among the 100,000 seeds from 9,200,000 at ea7907d, and were not traced.

| seeds | symptom |
| --- | --- |
| 9256737, 9257405 | Still on air at the end. |
| 9260912 | No final expiry report. |

Seed 3020622 was still on air at the end at 6971a3d, and was not traced either. Drill 1009055824, in which **an order ran twice,**
is [mended](lost-keys.md#a-clock-that-had-already-jumped).

### Seeds from 9,400,000

Five of 100,000 failed at 5c0bad4, and none was traced. 9409527, 9433427, 9447994 and 9497599 are still on air at the end, the first with 84 kB
in its last minute. In 9441580 a 64 KiB task is never accepted.

## Impolite applications, real radios and many starts

Seeds before this section are of an earlier generator. Those that the tests use are kept as scripts.

The polite search failed 5 of 30,000 seeds. With these three added it failed 150 of 90,000.

| seeds | what was wrong | mended by |
| --- | --- | --- |
| 35 of 90,000, such as 32300522 | **Delivered twice.** The reply to an acknowledgement came before its sync, and the application kept no position. | The reply waits. Doing so for reports too used up the reserve of a full disk, and a repeated report is harmless. |
| 36300860, 37208558 | **Expired, but delivered.** An application acknowledged part of a page to a disk from before that page, which could not tell that it was old. | A position says where its page ended. |
| 33220372, 35205479 | **Ended early,** with right clocks. | [Counting time off once](only-running-time-deletes.md#three-faults-in-the-proofs). |
| 33418124, 33220168 | `overdue` after `expired`. An old disk got its reports back, and kept the messages open. | A restored final report retires its message. |
| 35415324, 38323252 | A live task skipped, or no `overdue`. The node crashed after a loss and before the first read, and took what it had accepted since for part of an old disk. | The disk notes that it began empty, and its lineage places the last start that was read. |
| 36409237 | A live task skipped in doubt. Its booking was dated by a clock that had jumped. | The calendar dates it. |
| 1033426903, 35209180 | One end began a meeting every 7 s for ever, and the other never did. | The link's patience for an opening. |

### Seeds from 50,000,000

Of 100,002 at d3a2750, 104 failed. So CI does not run fresh seeds yet. The reference judge found nothing on `chaos` and `copy-pressure`, seeds 1 to 20.

| seeds | symptom |
| --- | --- |
| 50012514 | **Delivered twice.** A device rolls back 0.2 s after it ran a task, is sent it again, loses power, and then runs it. A hello that was 1.4 s old had moved its time back, so the next time off, and its loss, looked longer than they were. Mended: a neighbour no longer refines a wall clock that it agrees with. |
| 50023401 | A task ran 1.3 s before its predecessor, long over, was served as `skipped`. The device had been off for 100 s. Not traced. |
| 50033902 | A file's `overdue` pieces are not all `kept`, which breaks an invariant. Mended: part of it had come back. |
| 50088191 | `overdue` 131 s late, in a storm of 2,000 starts. [Mended](finished-starts.md). |
| 74, such as 50007395 | A radio over 90% busy. The one that was shrunk was told 20 times its rate. |
| 20, such as 50078996 and 50098532 | No outcome by the end. Some are sources with more starts than their destination can remember, and some end in a doubt that time off made needless. |
| 15, such as 50039155 | Still on air at the end, many of them among those 20. |

Two from other ranges are open too. In 40307242 two trucks offer each other the mirror of a task at once, and neither then sends it. In 40403286 a retried task
is given up, because a lone issuer cannot prove that it was booked after its lost disk.

Cases that still fail are kept, shrunk, in `experiments/open-cases/`. `embermesh sim --replay FILE` plays one.

## The search before 0.5.0

Unused seeds were played at 164e2852, and again at a9777459, before the last changes to the store, the modem link and sleep. None showed a loss, a repeat,
a wrong order, a false report or a panic. The sample is small, so it rules out only a large rise in failures. The commits after 164e2852 met only CI's fixed ranges.

| range | first seed | count | failed before | failed | how |
| --- | --- | --- | --- | --- | --- |
| plain | 23100000 | 1,000 | 0 | 0 | |
| full stores | 873100000 | 600 | 0 | 0 | |
| best post | 973100000 | 200 | 0 | 0 | |
| drills | 1023100000 | 500 | 0 | 0 | |
| damage | 3023100000 | 800 | 0 | 0 | |
| jitter | 4023100000 | 300 | 0 | 0 | |
| modems | 5023100000 | 600 | 4 | 5 | kept waiting by a source with room (5023100070, 5023100512), radio saturated (5023100276, 5023100383), still owed (5023100537) |
| packed | 6023100000 | 300 | 0 | 0 | |
| groups | 7023100000 | 300 | 1 | 1 | kept waiting by a source with room (7023100164) |
| objects | 7523100000 | 300 | 0 | 0 | |
| any post | 8023100000 | 300 | 0 | 0 | |
| stalled posts | 8523100000 | 200 | 1 | 1 | the air never goes quiet (8523100103) |
| shared pictures | 9023100000 | 200 | 1 | 0 | |
| sleep | 10023100000 | 200 | no such range | 1 | a file is still owed at the end, at 3 kbit/s and 1% (10023100162) |

- **5000061687 loses a file of 776 B.** Its source has one contact of 36 s before it is wiped. At 1%, that earns 0.36 s of airtime, and the copy needs over 1.1 s.
  This is the known issue of [second copies under a duty cycle](bugs/second-copies-under-a-duty-cycle.md).
- **The case `layer-late-across-seven-posts`** is what seed 10000000111 drew before the range for sleep existed. One map layer is 2 s late across seven posts with stores of 4 MB,
  which matches the known issue of large layers. It passes at a9777459, where 9023100180 has the same symptom. The commit that moved it was not sought.
- **A search and a replay seemed to grade seeds differently, but did not.** The search's "a loss or a wrong answer" includes wrong refusals. The three that it counted
  from 5000061001 were 5000061687 and two sources that refused with room, 5000061369 and 5000062466.
- **Thirteen listed seeds passed at 4a74dcaf.** Each was played at up to 200 other timings. The 12 that showed a listed symptom again are now kept, unshrunk, as cases at that timing.
  These stay listed, since nothing shows that their bugs are mended: 863009950.
  So do the cases `reading-in-doubt-behind-a-late-hello` and `uneven-delay-makes-a-fast-radio-seem-slow`, which pass at their 20 timings.
