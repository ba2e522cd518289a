# A drone never again carried a group's file that it had once evicted

**Found by** the tester of groups, a model. The drone flew with an empty store between the post and the island that waited for the file.

**Cause.** An evicted object was barred for as long as its charter lived.

**Fix.** The bar lasts 15 s, and doubles with each eviction up to an hour.

**Tried, and wrong guesses.** A wide margin of room in place of a wait would bar for good a file that takes most of the store.

**Test.** `a_drone_that_has_evicted_it_loads_it_again_once_it_has_room`, in `crates/node/src/tests/objects.rs`, which failed before the fix.

**Cost.** A node that is full by turns fetches the object several times.
