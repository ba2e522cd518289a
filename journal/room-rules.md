# Which rules for room earn their place

## The plan, and why it failed

The plan was accounts that cannot borrow from each other, and one rule for the escape buffer.

**Accounts break promises in a small store.** A 128 kB cap leaves 102 kB for records. A node may send a message of 72% of that, must take a 64 KiB task, and mirrors a neighbour's
file of the same size. Fixed accounts would need over twice the store. The levels are accounts that borrow, in a fixed order, and they stay.
So does the inbox's hold on the outbox: it sends two kinds of control message, and must know at once whether they fit.

**One rule** let whatever has a route pass a full relay's memory (`experiments/one-rule-for-room.patch`). It passed 100 of the 101 heavy found cases nearly as often as before.
The other is 550450, in which six tasks of 64 KiB cross a 128 kB relay. Later tasks fill the memory, and the gap before them is filled a piece or two to the round trip.

| variant | timings of 550450 that fail |
| --- | --- |
| as it is | 0 of 60 |
| one rule | 77 of 100 |
| and refused pieces that are offered again do not count as queued | 25 of 100 |
| and only within 8, 20 or 36 KiB of the front | 40, 18 and 24 of 40 |
| and the lowest piece may use the store | 9 of 40 |

## Measuring

One ordinary seed in hundreds fills a store, so with a rule off the search found nothing. The seeds from 850,000,000 overflow small stores. Even 3,000 of those hardly told the rules apart.
The heavy found cases at many timings did: 8 timings to pick rules, and 200 to confirm.

| rule | verdict |
| --- | --- |
| Doubt leaves room for a task that was refused in the last 30 s | Gone. Its case, 2428092, fails 0 of 200 without it. |
| Old readings count as in doubt at once | Gone. 3389975 fails 0 of 200. |
| A trickle's level rises with what is stuck | Gone. It may use the top level. |
| Others' control messages have a level of their own | Gone. They pass through memory. |
| All that a destination has refused is set aside | Gone, and that mends 70000591: 40 of 40 failed with it, and none without. Only what is blocked is overtaken. |
| A relay takes the piece that completes a message | Kept. Without it 4343 stalled for good in 2 of 60. |
| A message whose room has been taken moves to memory; spares do not count against a flow's share | Kept. Without both, 550450 failed 6 of 200 for 1, and 4343 once. |
| A few messages in doubt may pass the level for doubt | Kept, though nothing fails. A full node could otherwise list none. |

## What the new seeds found

850005752 lost a task of 42 kB with its issuer's disk, beside an empty neighbour of 128 kB. The mirror stopped at one flow's share, 41 kB. A mirror may now finish the task that it has begun.

About one seed in a thousand still fails. None has been traced:

| seed | symptom |
| --- | --- |
| 850007180 | A small destination with a source that has started 2,000 times does not drain. |
| 850002219, 850009584 | A message is neither delivered nor reported expired. |
| 850005851 | A source with one stuck task of 42 kB never accepts a second, in 5 timings of 12. |
| 850005369 | Pieces are still on air at the end. |
