# Order leaves out a sensor with new keys

**Found by** the tester of groups, a model.

**How it showed.** After a rotation, an order to a role left out the sensor, and the command succeeded.

**Cause.** Members were chosen by the console's `revoked` mark, which lasts until the next sign of life.

**Fix.** Members are chosen by whether they have valid keys, and the post asks its node about those first. That costs two calls an order.

**Test.** `test_a_role_has_a_member_with_new_keys_that_has_not_been_heard_since` in `tests/post/test_groups.py`, and the script of this name.
