# A batch, a file or the start of an overload misses its second disk

**Found by** the author of the [refusal of readings on full air](backlog-stays-on-one-disk.md), a model.

## Fixed: a batch with no route

**How it showed.** Of 320 readings accepted at once beside a neighbour at 50 kbit/s, 66 were on one disk after 30 s, though the air could carry them all in 23 s.

**Cause.** Readings and files waited 12 s for a route before they were mirrored, however long the copying would take.

**Fix.** What has no route and needs over 6 s of air begins sooner, and at once from 12 s (`head_start_ms` in `relay/mirror.rs`).

**Test.** `a_batch_that_the_air_can_just_copy_in_time_does_not_wait_for_a_route` in `crates/lab/tests/promises/custody/full_air.rs`.

**Cost.** Such a batch may be partly mirrored in vain, if a route comes in those seconds.

## Open: more than the air can carry

No design can mend this and keep the other promises. Let an application offer at once what takes its only link `T` seconds. The last of it cannot be on a second disk before `T`.
To be there within 30 s of being accepted, it must be refused until `T` less 30 s. From `T` of 60 s that breaks the promise that a source with room refuses nothing for 30 s.
A file is the same case with no way to accept a part, and an overload is the same case spread over time.

Between 30 and 60 s a node could refuse in time only if it knew the link's real rate beforehand. Radios carry less than their settings say, and others share the channel. Refusing on a guess [shut out readings on idle air](air-full-on-idle-air.md).

**Tried: refusing by the link's price.** `experiments/refuse-a-burst.patch` refuses readings at once when those on one disk need 30 s of the best link, and leaves the rest to the rule above after 20 s. Seed 863013487 then loses
a reading in 13 timings of 100, where it did in 67, and 3,000 other seeds end as before. It is not in: it does not close the bug, and a shorter span would refuse the batch of 320. It also refuses most of the 3,000 readings of
`a_source_that_floods_a_looped_mesh_leaves_the_others_their_share`. A refused reading burns with its source just the same, and is also lost in a mere power cut, which an accepted one survives.

The promise allows a batch its time to send. Two tests in `full_air.rs` are expected to fail, for an overload's first readings and for a file that waits behind them.

In 0.5.0 [a window](../window-for-readings.md) refuses from the first reading, and [a file](../rationed-second-copies.md) takes turns with readings.
