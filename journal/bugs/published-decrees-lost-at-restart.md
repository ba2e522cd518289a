# Decrees that were published at a small node were lost when it restarted

**Found by** the tester of the fixes to keys, a model. The fix of revocations-fill-small-store caused it.

**How it showed.** 30 announcements were confirmed at a lone sensor with 128 KiB. After a restart it passed on 12.

**Cause.** Published decrees shared a twentieth of the store with those that the node only carried, and each new one displaced the oldest.

**Fix.** A published decree has a note of its own kind, which nothing displaces. It counts as carried once a meeting begins with a neighbour that has the same decrees.

**Test.** `decrees_that_are_published_at_a_lone_small_node_outlive_its_restart` in `crates/node/src/tests/decrees.rs`.

**Cost.** Note 115. Hundreds of decrees that are published at a small node fill its store until such a meeting. Then `publish` is refused.

**What failed.** A limit of two fifths of the store refused a whole fleet's rotation at a post of 4 MB.
