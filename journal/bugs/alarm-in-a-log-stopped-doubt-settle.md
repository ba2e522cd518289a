# An alarm in a broker's log stopped `doubt settle`

**Found by:** the tester of the operator's tools, a model.

**How it showed:** `doubt settle --record` refused a log of all the post's topics at its first alarm, so readings stayed in doubt after a restore.

**Cause:** Any JSON with an `id` was taken for an entry, and alarms have ids of another kind.

**Fix:** Alarms and their acknowledgements are passed over, with the message that they name.

**Test:** `an_alarm_and_its_acknowledgement_are_passed_over` in `crates/cli/src/doubt.rs`.

**Cost:** None.
