# A destination sent outlived messages as mirrors for ever

**Found by** the tester of the fixes, a model. [A destination's mirrors](destination-is-left-as-the-only-disk.md) caused it.

**How it showed.** An application was served a page and stopped, and the lifetimes ended. The post sent those readings to its neighbour without end, and the live ones behind them got no second disk.

**Cause.** What has been served stays past its lifetime. An offer has no ages, so the neighbour wanted them, and then refused the run.

**Fix.** A destination mirrors only what is within its lifetime (`review_alone` in `relay/orphans.rs`).

**Test.** `a_destination_does_not_mirror_what_it_has_served_and_is_outlived` in `crates/lab/tests/promises/custody/last_disk.rs`.

**Cost.** None.
