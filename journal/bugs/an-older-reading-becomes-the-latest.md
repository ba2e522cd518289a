# An older reading became the latest

**Found by:** the tester of the console, a model.

**How it showed:** A reading with `age_s: 1800` replaced a fresh one.

**Cause:** Within a flow, the order of sending decided.

**Fix:** Ages decide once they differ by 30 s.

**Test:** `a_reading_that_is_dated_back_does_not_become_the_latest`.

**Cost and limits:** The post cannot tell `age_s` from an age that a relay has overstated, so such a reading does not
become the latest either. Between two posts' versions, one that is dated back no longer overrules a fresh one
(`a_reading_that_is_dated_back_does_not_replace_another_posts_fresh_one`). If a wrong clock has ranked it higher it
stands, since 0.5.0 would undo a correction without end.
