# What a post kept of each sensor was in no budget

**Found by** the tester of peaks, a model.

**How it showed.** A post with 128 MiB aborted again and again once it had heard 4,000 sensors, with two alerts each.

**Cause.** The node and the post's tasks shared all of the memory between them. A heard sensor took 17 kB beside that. By `heaptrack`, the largest parts were
its fields' last values at 3.5 kB, its facts at 3 kB, its spells at 2.9 kB, its alerts at 1.4 kB and its ledger in the node at 1.2 kB.

**Fix.** The post sets 12 KiB aside for each node of its roster, and halves the rest as before. Last values are in one short list, and a spell's list has no
spare room. If the fleet needs over three quarters of the memory, `status` says from the start how much is lacking.

**Test.** `a_larger_fleet_leaves_less_to_fill_and_one_that_cannot_fit_is_named`, and `peaks/small-post-of-a-whole-fleet-aborts.py`, which is too heavy for CI.

**Cost.** With 128 MiB and 4,000 sensors, a post keeps 4,000 members of orders where it kept 9,000, and its node holds half as many messages.

**Left.** The 12 KiB is an estimate, for a dozen fields and a few rules. Nodes that were enrolled after the post are not counted. A post that has the
fault, or whose sensors take much more, can still abort.
