# One cell under rounds: duty cycles and crowds

## The problem

The first version of [rounds](rounds-on-modems.md) served 135 LoRa sensors, but only 5 at a duty cycle of 1%, and 60 at 50 kbit/s and 1%.
A post that had fallen behind stayed there. Of 24 single cells that `busy.py` drew, 9 collapsed, nearly all under a duty cycle.

The limit is the post's airtime. At 1% it earns 226 ms in 30 s. On LoRa a call costs 70 ms before its first entry, so calls 22 s apart leave
6 bytes a reading for 15 sensors. At 50 kbit/s, 230 sensors get 5.1 bytes each. A turn took 2 bytes, its answer 3, receipts 4.2, and
each lost call a further 14 for every child in it.

Figures are from seed 1, measured as in that entry. A share is that of the second half's readings which took under 30 s.
Builds were slow, so several changes went in together, and the table says which. Their separate gains were not measured.

## What each step gained

| step | cell | before | after |
| --- | --- | --- | --- |
| Receipts with no signature; hellos rank with readings; one size for all turns; a lost answer is made up for by a short entry; a failed turn is repeated in time; no repeated hellos from a post (together) | LoRa star of 15 at 1% | 53% | 100% |
| | LoRa star of 150, and camp | 84%, 82% | 99.9%, 99.8% |
| | 100 at 50 kbit/s and 1% | 6% | 100% |
| | 230 there | | 43% |
| Short data rides ahead of turns | 230 | 43% | 40% |
| An answer goes only with the next turn | 230 | 40% | 3% |
| A frugal parent sends no receipts or signals, and leaves them with the node to merge; slow flows keep their patience; answers to a source's queries are unsigned (together) | 230 | 3% | 100% |
| An answer that asks for pieces never waits; hellos go first; mirrors only out of plenty (together) | 100 after a power cut, p99 | 1,407 s | 674 s |
| | LoRa camp of 15 at 1% | 6%, and 55% arrive | 67%, and all |
| A task makes none of its sensor's readings urgent, and keeps its place | an order to 120, median | 195 s | 80 s |
| No mirror of what a post has acknowledged | that camp | 77% | 96% |
| A roll call | alerts from 120, the last | 201 s | 151 s |

The last row also has the changes between, since the earlier figure is from before the short rounds.

## The principle

**What a parent says must not grow as it falls behind.** It grew in four ways.

1. A flow that brought nothing for 130 s got a receipt. So when turns were minutes apart, every turn drew one.
2. Custody signals were pulled into the lane, where they could not be merged, and one that no ditto fitted held up the rest.
3. Late signals started mirrors, and late receipts queries. Both needed signed receipts, at five times the cost.
4. A task for a sensor that had yet to join again started lookups to every child, which kept that sensor from joining.

A turn costs the parent the same however much it brings. So turns first, and all else from what is left, is stable. The fourth way is only bounded, not removed.

## Receipts: in person, and not rolls

The plan was one signature for many flows, from `experiments/rolls.patch`. That takes about 9 bytes a flow and 64 a roll, and needs a broadcast and a repair for those who miss it.
But a post and its child already share keys, so a receipt between them needs no signature at all. That takes 9 bytes, and no new record. It cannot release another holder, so at first a source with a mirror asked
for a signed one. That fed the third loop above. A source may cancel its messages anyway, so its mirrors now take its word. Rolls were not built again, so that comparison is arithmetic.

## What failed, and wrong guesses

- **Letting signals ride with every answer.** The guess was that a signal which is put off only costs more later. In overload, long entries then took 80% of the calls.
- **Putting off all of the normal lane.** After a restart, sources offer before they send, and readings waited 20 minutes for the answer.
- **Giving a turn to each child for whom urgent data waited.** If the data was too dear, the turn went alone, every 3 s, for ever.
- **Letting all overdue receipts go at once.** Fifteen took three minutes of earnings.
- **Cutting a round short for whatever is urgent.** Urgent backlogs under three hubs fell from over 40% of the rate to 29%. They are now lengthened first.
- **Keeping frames in flight at every parent.** With 150 ms of delay, a late frame passed for one of the next turn, and the bytes on air doubled. Only a parent that books now allows it.
- **Giving up a far parent.** With a second of delay, a child tried 23 times in the 10 s that five lost calls took. Three ways of having the child learn the lag each failed on some seed.
  The parent knows it, and now adds it to its pace.
- **A turn with no room for offsets.** One byte was left over, and each turn of 18 bytes carried nothing until the next reading came.

## Results

Each is one run on a seed that was not used for tuning, unless it says otherwise.

| cell | sensors | in 30 s | p99 |
| --- | --- | --- | --- |
| LoRa star | 150 | 100% | 22.5 s |
| the same at 10% | 120 | 100% | 6.3 s |
| the same at 1%, three seeds | 15 | 100%, but one run refused readings for over 30 s | 25.6 s |
| the same with 20 ms of jitter, and with 400 ms | 9, and 3 | 100% | 23 s |
| LoRa camp | 150 | 99.5% | 27.8 s |
| the same with 20 ms of jitter | 90 | 100% | 5.2 s |
| the same with 400 ms | 44 | **62%** | 66 s |
| star at 50 kbit/s and 1% | 230 | 100% | 15.2 s |
| the same with 20 ms of jitter | 138 | 100% | 8 s |

## What bounds the misses

**400 ms of jitter.** Each turn needs a guard of that length, so 44 readings take 24 s of every 30 before any call. Where all hear each other, contention needs no guard.

**Joining at 1%.** A meeting costs the post about 160 bytes, and after a power cut it has no savings. So 100 sensors at 50 kbit/s take 400 s of its earnings.

**A hub that has been away under a duty cycle.** Its sensors have made mirrors and copies, and ask before they send. Those answers, signed receipts and lookups can outlast the run.
Of the 24 cells above, 5 still collapsed on the build that was swept, each after its hub's reboot or absence. Serving the answers that children await in the order of their age, and not first, then mended one.
One cell with no duty cycle, seed 60, became worse: 89% of its readings arrive within 300 s, against 97%. Lookups and copies of tasks are urgent there, and keep the rounds short. That cause was seen in a trace, and not proved.

**Alerts and orders from all.** A first alert takes 250 to 280 bytes and two frames, and its answer 44 bytes and a turn. That is 0.8 s on LoRa, so 40 need 37 s at the 87%.
A task with its receipt takes about a second. With 60 sensors the last alert took 75 s and the last task 95 s, where 70 and 90 had been the guess. Only shorter alerts, or an order that is cast once, would meet the 30 s.

**Unread reports.** Each is lodged with a neighbour after a second, and comes back signed. That is the report's second disk, and was left as it is.
