# A drone never fetched the receipt of a file that was read late

**Found by** the tester of the operator's tools, a model, on real processes. Release 0.5.0 has it too.

**How it showed.** Two members left a group's file unread through two visits of a drone, and then read it. In 23 more visits of 7 s, one receipt was never fetched, so the task that waited for the file stayed `held`. Visits of 20 s worked.

**Cause.** The member had signed for the stored stub, so the drone had nothing left to offer it. Only a query brings the receipt then. A holder asks at its second check on a route, after 8 s, and each new route starts the checks afresh.

**Fix.** A holder that regains a direct route to a file's destination asks at once about the pieces that the destination has signed for (`relay/queries.rs`).

**Test.** The script of this name, in `tests/bugs/scripts/orders/`. It passed in three runs of three, and failed with the change switched off. `a_drone_that_stays_for_seconds…` in `crates/node/src/tests/objects.rs` plays it with flights of 45 s, and was not run without the fix.
With flights of 15 s that test failed with and without the fix. The likely reason is that the meeting outlasts so short a flight, but that was not traced.

**Cost.** One more query for each such flow and meeting.

**Left.** A member that the drone reaches only through a relay is still asked after 8 s.
