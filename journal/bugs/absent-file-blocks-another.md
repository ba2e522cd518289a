# A group's file that nobody could supply kept another from an empty store

**Found by** the tester of groups, a model. A member with the stub of a file whose issuer was cut off took no part of a second file.

**Cause.** Room was promised to the object that lacked least, whether or not it could be fetched.

**Fix.** The promise is removed. It was there so that two objects could not stop each other half way, but a part is stored only while all the rest of
its object fits. So the object that last grew can always finish.

**Tried, and wrong guesses.** The advice was to promise room only to an object with a supplier, which needs a review whenever a supplier comes or
goes.

**Test.** `a_file_that_nobody_can_supply_keeps_no_room_from_another`, in `crates/node/src/tests/objects.rs`, which failed before the fix.

**Cost.** Two files that do not fit together both begin, so the first ends later.
