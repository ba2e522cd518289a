# An older reading became the latest

**Found by:** the tester of the console, a model.

**How it showed:** A reading with `age_s: 1800` replaced a fresh one.

**Cause:** Within a flow, the order of sending decided.

**Fix:** Ages decide once they differ by 30 s.

**Test:** `a_reading_that_is_dated_back_does_not_become_the_latest`.

**Cost and limits:** The post cannot tell `age_s` from an age that a relay has overstated, so such a reading does not
become the latest either. Between two posts' versions the order of sending still decides, since 0.5.0 would undo any
other choice without end.
