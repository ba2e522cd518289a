# Cutting the node into parts

## The problem

The node was one object. `Core` had 409 methods in 62 files, every one of which could change any state, and nothing asserted an invariant.
"Never dropped before it is delivered or expires" rested on some 30 calls that deleted pieces, each with its own unstated reason.

Every step below is a *move*: `sim --explore` on 2,700 seeds and `sim scenarios/copy-pressure.toml` print the same digest of all datagrams and
disk writes before and after. The digests were taken before the last rebase of each.

## What releases a piece

The plan was four proofs: a notice, an expiry, a ledger and a custody signal. Listing the calls showed that this was wrong twice over.

- A custody signal deletes nothing. It ends custody and leaves a spare. So do a destination's signature for part of a file, and a notice of doubt at a keeper.
- There are ten reasons to delete. The others are a source's floor, a signed cancellation, the source's own final report, a message that was never accepted,
  a ledger that is written later in the same step, a copy that is unusable, and a spare.

`Holdings::remove` works out from the proof which pieces are still owed, and keeps those. A build with debug assertions panics instead. A release build
does not, because several proofs come from neighbours, and keeping a piece too long is always safe.

Three proofs carry no evidence. `Recorded` and `Concluded` are tokens that only the inbox and the outbox can make, so checking them means reading those
calls too. `Unusable` lets a custodian drop a copy, though never a keeper. Giving `Recorded` its ledger would mean writing that before the deletion, which is a change and not a move.

## Invariants

I expected some to fail, above all "custody is here or with a successor, never both" and "a source keeps all that it holds". None did, in 17,000 seeds.
Two that look true were left out on reading the code: `still_wanted` and `at_destination` may name pieces that have gone. Both are only hints.

A check reads every piece, so `sim` makes it after each step only in runs of up to 16 nodes and 5,000 pieces. On 500 seeds that took the
fault search from 19.6 to 25.4 s of processor time. A larger run checks each node up to 30 times. At first I missed that a test which sends its own
messages counts as small, however many it sends. Those are now checked at each step only while a disk is under 256 KiB.

## The inbox and the outbox

| option | why, or why not |
| --- | --- |
| `impl Inbox`, with a context as an argument | The usual shape. Nearly every line changes, and closures that borrow both need rewriting. Not built. |
| events between the parts | The inbox needs the outbox's answer at once (was there room for this question, and what is its id?), and the order of writes would change. Not built. |
| a borrowed `Context<Part>` as the receiver | Chosen. Bodies stay as they were, the state is private to its folder, and the relay is out of reach. |

This is weaker than the design. A context still lends most of the node's fields, and each of the two parts holds the other, if only through its public
calls. The cause is room: a source that is short of it trims what the inbox retains for watchers, and a destination's control messages ask the outbox
for it. With accounts that cannot borrow from each other, the inbox could queue its control messages, and neither part would need the other.

## Where it stands

| | before | after |
| --- | --- | --- |
| files with `impl Core` | 62 | 35 |
| methods of `Core` | 409 | 173 |
| lines in them | 6,479 | 3,080 |

The moves added about 1,100 lines, tests included: accessors, proofs, checks and the context. They removed no idea, so they could not make the node smaller.

Later, [queries](one-query.md), refusals, suspicion, the notice board and the copies each took their own state. Accounts for room [did not prove out](room-rules.md).
Taking and sending runs, hearing notices, mirrors and planning are still `impl Core`.
