# Errands as ranges

**Problem.** A device kept one note for each rebooked MQTT task, in a cache of 64 to 4,096 that wrapped. One later task pushed out one note, and each twin that then
ran pushed out the next, so a restored post's whole batch of 64 ran twice. Since notes were dear, a first try named no errand. So a post whose node had lost its disk
could not book again, and its retry was skipped if another task had overtaken it. And a repeat that ended before it arrived was `expired`, since a question named no errand.

| option | outcome |
| --- | --- |
| A larger cache | Tried [before](bugs/small-store-runs-a-copys-batch-twice.md). It moved the edge. |
| Mark the errand in its flow's ledger | Not built. A floor passes lapsed bookings and delivered tasks alike, so the ledger cannot say whether an errand ran. |
| One set of ranges for each start | Not built. A task whose entry is taken back would find its own errand spent, and one that expired unread would be in doubt. |
| Enter every task's own id too, so that other senders leave no gaps | Built, and wrong. Rebooked tasks that lapsed again left gaps *above* their batch's errands, the mark passed those, and 20 live tasks of 200 were skipped on real processes. My property had no such gaps, and now has. |
| **Three sets: the errands, those whose turn went to another id, and those ids** | Chosen. Errands take their turns in order, so the mark stays behind those that are still to come. |

A set keeps 16 ranges, and a mark below which everything is in doubt, but only for a retry or another start. An issuer's starts beyond 16, or one for each 8 kB of the store, leave only their names, and all their errands are in doubt. Beyond 128 names there is a mark again. I first kept
no names, and the property found a live task in doubt because its start, which had sent the device no MQTT task yet, could not be told from a forgotten one.

## A post whose node has lost its disk

The node gives the task a new id, which names the first booking. I first had it refuse, so that the post booked again, but an operator's task then got in between.
I had meant to do that at every start, which needs no test for a lost disk. But a plain crash would then give a task a new id for
nothing. And a device that has ever lost a disk would have to doubt it, since a new id has no way to be timed again as a retry has. So the node does so only if
it knows nothing of the start that gave the old one, and the task says so. A device that has lost a disk too runs it only on its record's word.

A folder of 0.6.0 may hold a task whose first try named no errand. That is still sent as a retry.

## Questions

The issuer keeps a task's errand in the note that replaces it, and names it in its question. The device turns `expired` into `in_doubt` as it answers. That is one place for
a cancellation, a lifetime that ends on the way, and a task that a later one has passed, because an issuer settles an awaited task by nothing but an answer.
An errand that may be a repeat is no longer `expired` at its issuer, even if it never left.

An issuer that has lost its disk cannot name an errand, and a device never saw the errand of a task that did not come. So when it is asked to name such tasks, it
turns `expired` into `in_doubt` if it remembers any errand of that issuer. That also doubts some tasks that were no repeats.

## An upgrade with the post first

A first try had no digest at first. A tester, a model, then had a device of 0.6.0 run a task twice, when a new post's node lost its disk and gave that task a new id.

| option | outcome |
| --- | --- |
| Give a new id only if the device is known to be upgraded | Not built. A post learns a release only from readings, so a silent device would keep the old bug. |
| Mark the new id with an odd extension | Not built. An old device would hold up later tasks, and then call a task `expired` whose first had run. |
| **Put the digest on every try** | Chosen. An old device keeps at least one batch's digests. Its cache now wraps sooner, which matters only to a post that is restored from the middle of an overtaken batch. |

## Costs

- A first try has about 15 more bytes on air than in 0.6.0, and a task that goes again about 11. Each keeps the digest, of 12 bytes, for devices of that release.
- A device rewrites one small note for each MQTT task.
- During an upgrade, the digests of a post of 0.6.0 are kept for their tasks' lifetimes with no bound, so over a thousand live ones fill the smallest store until they end.

## Left

A node that goes back to an old copy of its disk from the same start knows that start, so it retries. If a task had overtaken the booking since the copy, the retry is skipped
and truly `expired`, as any overtaken retry is.

**Tests.** `crates/node/src/tests/errands_of_bookings.rs` has the seeded property. `tests/post/test_mqtt_upgrade.py` plays the upgrade in both orders.
