# A post's unread backlog was carried back out, and filled a sensor

**Found by** the tester of the fixes, a model. [A destination's mirrors](destination-is-left-as-the-only-disk.md) caused it.

**How it showed.** A drone called at a post whose application was down, and then stayed 95 s beside a sensor. The sensor was left 68% full of messages that had already arrived.

**Cause.** The drone had the right to two more mirrors, and replaced the post as its partner.

**Fix.** A destination's mirrors get no such right, and [a roaming carrier takes none](unread-backlog-shuts-a-ferry.md).

**Test.** `a_destinations_mirrors_make_no_more` in `crates/lab/tests/promises/custody/last_disk.rs`.

**Cost.** If the destination is lost, its mirror holds the only copy until a successor comes. As with any keeper, a restart gives it the right to one more.
