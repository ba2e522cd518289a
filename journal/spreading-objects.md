# Spreading a group's file

## The problem

Each member got its own copy, end to end. On `firmware` (500 kB for 240 sensors on colliding modems), 7 sensors had theirs after an hour. The target is 1,000 s for the last, with
150 MB on air, readings' p99 of 15 s and tasks' of 5 s. One hop needs 96 s of frames, and a chain three times that. Copies over each link of a tree would be 120 MB before any
header or loss, so broadcasts are needed for the bytes as well.

## The shape

[The manual](../docs/internals/objects.md) describes it. These were the choices:

- **A stub for each member** keeps ledgers, receipts, doubt and cancelling as they are. The inbox gained one condition: a stub waits for its object.
- **Charters follow from the stored stubs.** A refused group, a cancellation, a rollback and new keys therefore need no code of their own.
- **All talk goes over meetings, and only symbols are cast.** Deluge's adverts and requests by broadcast were not built. They need timers that never stop, and fail for a sleeping
  sensor or a network with no broadcast. Here a failed cast only falls back to the lane.
- **The beacons' broadcast records were not used.** They hold 212 bytes on any radio, and rest for four times the crowd, which is 2% of the air at a hub with 13 neighbours.
- It is a part of the node and no service on a port, since its parts share the store and its file goes through the inbox. It added two notes, one timer and the room in `room/objects.rs`.

## Repair symbols, or repeating what was lost

`experiments/fountain.py` counts the frames for a part of 20 symbols under independent loss, with an ideal code. A unit test shows that RaptorQ needs at most one symbol more.
Repeating lost symbols was measured only in that model.

| listeners | loss | repeating | repair symbols |
| --- | --- | --- | --- |
| 1 | 20% | 25.1 | 25.0 |
| 12 | 2% | 24.4 | 21.7 |
| 12 | 20% | 48.7 | 29.5 |

Hubs have about 12 listeners, and collisions make the loss 10 to 30%. Repair symbols can also go before anybody asks, which saves a round at every hop.

## Who casts when

Seed 1 of `firmware`. The link changed under these trials, so differences of 100 s mean little. The waits are the p99 of messages accepted while the file spread.

| design | last, s | readings, s | tasks, s |
| --- | --- | --- | --- |
| casts for two or more, and the lane for one | 2,786 | 137 | 7.2 |
| casts for all, a whole part at a time, 18% of the time | 1,589 | 9.4 | 7.3 |
| + no cast waits in the modem's queue | 1,489 | 7.1 | 7.2 |
| the same at 13% | 1,537 | 5.2 | 6.3 |
| the same at 30% | 2,813 | 542 | 5.2 |
| turns of 8 casts, each after the supplier's | 1,268 | 6.1 | 4.3 |
| + a margin of repairs that follows the losses, at 24% | 1,264 | 6.8 | 6.2 |
| **turns that end at a fixed time, whatever interrupts them** | 1,064 | 7.0 | 3.5 |
| the same, once the link had bursts | 1,157 | 5.3 | 3.5 |

We guessed that a higher share would be faster. It only made more collisions: at 18%, relays in plain chains already sent 1.5 to 2 times the file. The first turns were counted in casts.
Readings stretched them to 14 frames, so three turns no longer fitted between two waves. Giving each turn a fixed end mended that.

None of these gained enough on seeds 2 and 3, where the design above took 1,244 and 1,259 s:

| trial | last, s | cost |
| --- | --- | --- |
| starting waves of its own after 48 frames of silence, not 80 | 1,244; 1,220 | tasks 8 to 10 s |
| the same, and casting during the link's back-off | 1,186; 1,246 | tasks 7 to 8 s |
| turns of 14 frames | 1,269; 1,324 | 107 late readings |
| the lane for a neighbour that loses a sixth | 1,202; over 1,480 | 120 late readings |
| the lane, with bursts, for a lone neighbour | 1,206; 1,235 | readings 11 to 19 s |
| hardly slowing down under load | 1,159; 1,302 | 102 late readings |
| waves every 39 frames, not 34 | 1,242; 1,262 | none, and a little less air. We took 38 |

The median sensor has the file after about 780 s. The last are behind a node that hears two relays which take the same turn. A fourth turn in each wave, for a relay whose neighbour
loses much, is the next thing to try.

## Where it ended

The last sensor's time is missed on every unused seed, at 1,304 to 1,712 s; [the figures](../docs/figures.md#a-file-for-a-group) have each. We tuned on seeds 1 to 3, which turned out to be easy ones.

On seed 4, 396 readings are late, and without the file none is. We guessed that the casts around a relay with a backlog were to blame, and had such a relay's neighbours halve
their pace (`experiments/objects-yield-to-late-readings.patch`). That left 421 late, since the casts were not the cause.

All the late readings came from behind one trunk link, from 275 s on. Sensor 71's first reading had passed relays 86, 6 and 2 at 5.703, 5.863 and 5.866 s. Each of them suspected its next hop
exactly 270 s later, while the receipt was still held back, and 100 sensors were routed round the trunk over modems. Commit 5be8308c had already mended that, and
`a_relay_that_a_flow_has_left_waits_for_its_receipt_without_suspicion` tests it. With that rule taken out again, seed 4 has eight false suspicions, though in that run they made nothing late.
With it, seed 4 and seeds 40001 to 40005 have no suspicion and no late reading.

### What the last sensors wait for

On seeds 4, 5 and 40004 they end chains of 14 to 29 modem hops, and most of the time is lost in the first three. Those relays carry the whole chain's readings, which take the place of casts in a turn.
A relay that is led cannot make up for a turn that it missed. In 600 s of seed 4, the hub sent 2,542 casts in 354 turns, the first relay 1,635 in 286, and the third 1,216 in 223.

| trial on seed 4 | last, s | tasks' p99, s |
| --- | --- | --- |
| none | 1,734 | 4.9 |
| turns of 14 frames, every 46 | 1,586 | 7.7 |
| turns of 20 frames, every 66 | 1,582 | 7.7 |
| four times the share of free air | 1,702 | 5.3 |

None was kept. Gathering the readings into the quiet between waves has not been tried.

## Promises that held for the stub and not for its object

The tests are in `crates/node/src/tests/objects.rs` and `crates/spread/src/tests.rs`.

- Only the issuer's neighbours guarded the object. After the issuer burnt, the stubs found a new mirror and the object did not. Now whoever has promised to keep a stub guards it.
  We first let spare stubs count too, and a node with a nearly full disk then accepted no readings, where it had accepted 252.
- `status` counted the stub's mirror as the file's second disk, even if that had no room for the object.
- With no whole copy in reach, a node asked only a neighbour with more parts. So two copies that had each lost a different part never mended each other. Nodes now also tell their first missing part.
- An issuer signed no charter for stubs that came back after a lost disk, so a later rotation ended the spreading for good.
- A forger's leftover symbols spoilt the next supplier's part, and that one was shunned for the rest of the meeting.

Two stay open, with tests that are expected to fail: a supplier that sends nothing, and the quarantine. The first needs a timer that an honest relay under a duty cycle does not trip.

## Other costs that showed

- The post asked after each waiting stub every 40 s, and the signed answers took 4.8 MB, mostly near the post. Those queries now wait in proportion to the object, and take 0.75 MB.
- On an IP radio, three casters that could not hear each other kept the node between them busy for all of 10 s. Complaints alone did not mend it. Casts also had to begin slowly
  and speed up over 2,000 frames, with the complaint in the urgent lane.
- Two files that did not fit together evicted each other for ever, because room comes back only with a commit. An evicted object is no longer fetched as a spare.
- The fault search found that a stub which was kept for watchers kept its object too (281 of 1,400 seeds), and that a member with a full store never took a small file.

## Tests and checker rules that changed

- The checker's "owed by no synced disk" counted a file's pieces, which a stub does not have. For a stub it now demands the stub on a synced disk, and every part of its object on one.
- A stub is recorded as `held` only if every part of its object is on some disk.
- The search now also demands that objects are freed, once no file is held anywhere and no issuer of a group has lost its disk.
