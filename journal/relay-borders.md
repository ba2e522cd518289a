# Who owns a flow, and the relay's roles

## The problem

A review of 0.4.0 traced the bugs that fixes breed to state that anyone could change. `Flow` had 31 public fields, and 42 files took it mutably. Its `in_doubt`
meant "my ledger says so", "a notice said so" and "I have reported so". [The first cut](node-parts.md) had left sending, taking, notices, mirrors and planning as
methods of `Core`, whose 25 fields were all public.

## A flow's parts

A flow is now its holdings, three fields that all share, and a part each for the source, the destination and the relay. Each part is declared in its owner's
folder, and has its own `in_doubt`. `Flow::in_doubt()` is their union, for readers that do not care who knows.

The source's set and the holder's overlap, but neither can stand for the other as they are. The source's is filled before the relay hears the same notice, and the
relay empties both when it sends pieces again. Merging them would have been a change of behaviour.

## Options for the methods of `Core`

| option | verdict |
| --- | --- |
| one borrowed context for the whole relay | It changes the receiver and no ownership, and its methods would lie in 23 files. Not built. |
| a `View` in and orders out, everywhere | Used for the parts that only decide: copies, holds, tidings and a flow's outlook. Taking a run needs the inbox's and the store's answers piece by piece, so orders would have reordered its writes. |
| layered roles, each borrowing only some parts | Chosen for the rest. A role can call another only if it has all of that one's fields, so the compiler holds the layers. |

The relay sees the inbox, the outbox and the quarantine through one trait, `Ends`. It has 20 calls, which shows how wide that border really is.

The relay and the decrees called each other: a refused seal drops revoked pieces, and a revocation makes the relay send afresh. The half of the decrees that drops
pieces (`Warden`) now returns what it dropped and cannot reach the relay. The other half (`Registrar`) stands above both.

## What it gains and costs

| | before | after |
| --- | --- | --- |
| blocks of `impl Core` | 38 | 9 |
| methods of `Core` | 244 | 39 |
| lines in them | 4,207 | 938 |
| public fields of `Core` | 25 | 0 |
| fields of `Flow` that any file may change | 31 | 4 |
| files in the largest circle of imports that includes the relay | 89 | 7 |

The circle needed the lower crates too. With the roles alone it still had 112 files, because the vault imported every kind of note.

The moves add about 1,300 lines, mostly imports, the roles' declarations and lines that no longer fit. They remove no rule.
With all of the node's moves together, `flap` on seed 20001 takes 8.60 billion instructions in place of 8.37, which is 2.7% more. The share of each move was not measured.
On a busy machine, three alternate runs of `chaos` took 0%, 1% and 24% more processor time, and of `heal-storm` 1%, 6% and 8%.

`Common` is still open to the core, the relay and the decrees, and a `Neighbour`'s fields are still public. Narrowing those is the next step if they breed bugs.

## What went wrong

- The rule that admits a source's trickle (`room/own.rs`) was given the destination's `in_doubt`, like the other rules of room. That set is empty at a source.
  The digests of 240 seeds stayed the same, and only four of the found cases failed. The quick digests are therefore no proof for a change near the rules of room.
- Splitting the relay's chores dropped the call that refreshes hellos. The compiler's warning about unused code caught it before it was committed.

With the first mended, the digests of all six ranges of seeds and of every scripted mesh were as before, apart from those of the quarantine, whose rules changed meanwhile.

## Tests

No test's assertions changed. Those that read the fields of `Core` now go through `common()`, `inbox()`, `outbox()` and `decrees()`.
The invariants gain two rules: only a source has the source's doubts, and a destination doubts only by its ledger while any other node never does.
