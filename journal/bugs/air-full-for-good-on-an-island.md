# After one burst, a source with no route refused half its readings for good

**Found by** the tester of the second set of fixes, a model. The [refusal itself](backlog-stays-on-one-disk.md) caused it.

**Cause.** With no route a reading waits 12 s for its mirror on purpose, but only 6 s of readings were let wait. So the metering kept itself going, with the air 6% busy.

**Fix.** Nothing is refused unless the radio has been a quarter busy or held back in the last 30 s, or is in a crowd that has filled its channel. With no route, the 12 s are allowed for.

**Test.** `a_source_with_no_route_takes_all_again_once_a_burst_has_gone`, in `crates/lab/tests/promises/custody/full_air.rs`.

**Cost.** Readings that wait on one disk for some other reason than a full radio are not refused.
