# A restored disk passed for current after 22 idle starts

Found by the tester of order, doubt and clocks, a model, by reading.

**How it showed.** A disk was copied, and its node started 22 more times with no new entry in a log. Once the copy was restored, the application's latest position did not show it to be old. An issuer may have accepted tasks in those starts.

**Cause.** The fix in old-position-taken-for-lost-disk.md knows a position from long ago by an elder start that is forgotten. From 22 starts later, the elder is just as unknown.

**Fix.** A log counts the starts that it has forgotten, and a position names that count. One that has forgotten more than the disk is from its future.

**Test.** `crates/lab/tests/promises/readers/positions.rs`: `a_position_from_after_the_copy_of_a_disk_shows_it_to_be_old_however_many_starts_it_has_seen`, which stopped at 20 starts and now goes on to 60.

**Cost.** Note 112, written at each start after the 24th. It is left out if the store has no room, so a store that was full at all of those starts can still pass.
