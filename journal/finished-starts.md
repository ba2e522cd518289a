# What a finished start costs

## The problem

Each start of a source is a new flow, and its ledger lasts 31 days. A source had one ledger for each 64 KiB of its destination's
store, so a sensor that booted for every reading was locked out in five days: 13,107 of 16,501 readings came.

## Options

| option | verdict |
| --- | --- |
| Go on with the last start's flow | An old disk would use its numbers again, and new readings would be dropped as duplicates. |
| Number the starts, and keep only a floor | The same, one level up: an old disk's next start is below the floor. |
| The same, and let what is young through | A relay can understate an age, and so have a reading delivered twice. |
| Forget a ledger when its longest lifetime is over | Fifteen times smaller for readings of a day, but duplicates would then rest on clocks. |
| **Keep each start's name and tally, packed** | chosen |

The aim was no cost at all, and it is missed. A late copy from a finished start, and a new message from an old disk, differ only in a
random name that the source drew. A destination that has forgotten the names must get one of the two wrong. Asking the source does not help: it does not know that its disk is old.

## What it costs

| | a ledger of its own | packed |
| --- | --- | --- |
| store, both copies | about 100 bytes | 26 bytes |
| starts of one source in 31 days, with a cap of 1 GB | 12,200 | 2.5 million, or one a second |

A sensor that boots every 30 s costs its post 2.3 MB of store, and half that of memory. `many_starts` plays 5,000 starts on a live link,
and a backlog from 2,000 that an old disk then offers twice more.

The pack is a new note, because 32 starts share one flow name, one stamp and one record's overhead. Nothing else in the node knows of it:
a lookup that misses searches the packs' names, and a change unpacks that ledger.
