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

## What is left

A clean run of the first 100,000 seeds says little, because they are the ones that were fixed. When they all passed, the
next 30,000 failed 5. The last full run failed one seed and two of its 33,334 drills. These are the kinds that remain,
none of them excused:

| seeds | symptom | cause |
| --- | --- | --- |
| 22767 | still sending at the end | A source full of doubt passes 61 readings, two at a time, over a lossy 1 s path. |
| 109698 | a large task is never accepted | Its source is full of large tasks in doubt, and keeps them. |
| 127469 | readings 4 s late | 200 kB through two 128 kB relays at 29% loss. |
| 120750 | no second copy in time | 20 kbit/s, with 30% of datagrams up to 20 s late. |
| 1000072945 | a lane between two radios stalls | Not traced. |
| 1000030521 | an order runs twice | [Both ends lost their disks.](lost-keys.md#what-cannot-be-closed) |
| 1000080310 | an old task runs after a new one | Both lost their disks, and the application asked for it. |
