# What a finished start costs

## The problem

Each start of a source is a new flow, and its ledger lasts 31 days. A source had one ledger for each 64 KiB of its destination's
store, so a sensor that booted for every reading was locked out in five days: 13,107 of 16,501 readings came. Packing the ledgers
at 26 bytes each only moved the wall. A destination of 128 kB refused a source after 900 starts, and that source never fell quiet.

## Why no exact answer is free

Take a source with starts 1 to 2,000, all delivered. It comes back on an old disk, boots while out of reach, and offers starts 1 to 1,001.

- The disk was copied at start 1,000, and has booted once. One reading is new.
- The disk was copied at start 500, and has booted 501 times. Then 501 are new.

The source sees the same in both, since an old disk looks like a restart. So does a destination that has kept only a count. The two differ in
random names and in dates. A destination must keep some bits for each start, or trust ages, or say that it does not know.

## Options

| option | verdict |
| --- | --- |
| Go on with the last start's flow | An old disk would use its numbers again, and new readings would be dropped as duplicates. |
| Number the starts, and keep only a floor | The same, one level up. |
| Seal a number and a date in each piece, and keep ranges | Seven bytes on air for each reading. Questions and retries have no such seal, and would still need ages. |
| Make epochs rise with the date | Identity would rest on clocks, and on 24 random bits where there is none. |
| Forget a ledger when its longest lifetime is over | No help for lifetimes of 30 days. |
| **Keep names while there is room, then forget the oldest and doubt what is older** | chosen |

Forgetting is a partial loss of the disk, and is treated as one. An empty pack marks the moment. What is surely younger is new, and the rest is in doubt. So
a source is never refused for its finished starts, and their cost has a ceiling. Beyond that ceiling a relay that understates an age can have
a reading delivered twice, as it can after a lost disk.

Equal tallies are stored once, so a start costs 14 bytes. The ceiling was first a quarter of the store for all sources. That put 48 of a backlog of 2,000
in doubt on the smallest store, and let one captured source take over a tenth of a large one. It is now a third for all, and a twelfth for each. That source could
then still fill the store with its own doubt, which is therefore held to 1%. Control flows are forgotten first, since obeying twice does no harm.

## What else thousands of starts broke

| fault | mend |
| --- | --- |
| The calendar holds 40 starts, and merging blurred ages by up to a third. | A merged start's wall-clock total is kept while something stamped in it is, at 6 bytes, in a note that is written once. In the calendar it would be rewritten at every boot. In each piece it could not be corrected later. |
| A node that was never up for 25 s never raised `overdue`. | After four such starts it does not wait for a neighbour. |
| Each start repeated every stale reading's `overdue`: 872 in 10 s. | A note says which have been reported. No other note outlives the report and keeps the message. |
| Each start has its own question. With 2,000 queued, they timed out behind their own answers: 5,664 answers were owed. | 32 are open at a time for each destination. |

## What remains

Every start is still a flow, with its own offer, notice, question and back-off. A backlog of 2,000 settles at one start in two seconds over four lossy hops
of 20 kbit/s (seed 71031325). If its destination is full or slow, each flow asks again by itself, at up to 18 kB/s in all (71240335, 71002132).
The cure is to offer and ask for all of a source's starts at once.
