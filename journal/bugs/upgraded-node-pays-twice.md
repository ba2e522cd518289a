# An upgraded node pays twice

**Found by** a tester of the fixes, a model, on real processes beside 0.5.0. It came with
[the flags on routes](slow-free-route-passes-for-a-paid-one.md).

**How it showed.** An upgraded sensor left its own metered link idle, and sent its readings over two metered links of 0.5.0.

**Cause.** A route with the flag of a metered link ranks behind every route without it, and 0.5.0 sets no flags.

**Fix.** A free bit in the hello says that its sender sets them. From any other neighbour, a route that costs a whole penalty
or more gets the flag as it is heard. That only raises costs, so it makes no loop.

**Test.** `links/upgraded-node-pays-twice.py` was an expected failure, and passes. `cost.rs` has a unit test.

**Cost.** A free route of over 50 s for 1,000 bytes counts as paid if it is learnt from an old node, and so does one past an old
node's suspect. Release 0.5.0 ranks them so itself. No fix can do better, since it sends the same number for all three.
