# Readings that expired at the memory limit jammed a source

**Found by** the tester of custody and stores, a model.

**How it showed.** 31,454 readings expired in 64 MiB. The source never asked its post, and said `memory_full` for good.

The cause, the fix and the test are those of [expired-short-readings-jam-the-store](expired-short-readings-jam-the-store.md). The levels that the question had to fit under also share out the memory. Its own test is `readings_that_expire_at_the_limit_of_memory_are_reported_and_make_room`.
