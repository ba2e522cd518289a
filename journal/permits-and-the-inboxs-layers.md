# Permits, kinds of note, and the inbox's layers

## The problem

A design review counted about 90 checks for room that nothing tied to their writes. A refusal was a `bool`, which a caller could drop unseen. One enum listed every note, so the vault imported every part, and every part
imported the vault. The inbox's `Destination` had methods in 23 files, each of which could change all its state, and no test built it alone.

## Permits

A note is written only with a `Permit`, which only the vault can make. Asking for one gives `Result<Permit, NoRoom>`, at the same three thresholds as before.

| option | outcome |
| --- | --- |
| A permit that sets bytes aside, and that each write draws on | Not built. Steps ask with guessed sizes, so it would change which steps are refused, and fixed accounts [have failed in small stores](room-rules.md). |
| A permit that one write uses up | Not built. A step writes several notes, and must write all or none. |
| A token that a step passes to each of its writes | Chosen. It proves that the step asked. It does not prove that the step asked for enough, or that the permit is fresh. |

The compiler then showed each place that had dropped a refusal. Those now discard it in plain sight, and behave as before.

Three writes had no check, and take `Vault::overdraft`, which is never refused:

| write | what bounds it |
| --- | --- |
| a first start's owner, loss and brand (`core/recover.rs`) | They are a few small notes, once in a start. A disk that is short of room is still asked. |
| backdating a loss (`inbox/evidence.rs`) | It replaces the note that this start has just written. |
| what is left of a fold (`outbox/fates/folded.rs`) | The note grows by one range at most. |

One misleading refusal was found by reading and kept, since a move changes no behaviour. If a disclaimer has to wait for the application's record, it is refused as if the store were full.

## Kinds of note

Each kind is a type beside its writer, with its tag in an `impl Note`. One enum for each part would have been a smaller change, but that enum would import the part's files and they it.
Enums remain only for recovery, where `note_kinds!` makes the match exhaustive. Before, a note that no part claimed was a panic at a start. Tags are no longer in one list, so a test checks that no two kinds share one.

## The inbox

The first idea was to split the inbox by topic. But nearly every topic changes a ledger, the log and the flow's pieces in one step, so the split is by layer: books, clerk, and then turns and desk side by side.
The turns and the desk own their state. The books' fields are still open to the whole inbox, and the desk still moves entries in the log itself.

| | before | after |
| --- | --- | --- |
| most files with one type's methods | 23 | 9 |
| lines, without tests | 5,111 | 5,945 |
| unit tests | 0 | 11 |

The new lines are mostly declarations of notes, imports, and calls that pass through to a layer.

The moves changed no digest that other changes do not account for. Of four faults that were planted to try the new tests, one passed unseen: with the wait for unlisted tasks taken out, a remembered listing held the same task up. Two more cases now catch it.

No test was replaced or loosened. The samples of note 131 were written again, because a fix to the quarantine had changed that unreleased layout.
