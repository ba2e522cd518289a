# Hourly rows slipped into the hour before

**Found by:** the tester of faults known from other projects, a model.

**How it showed:** A day's row was dated 23:59:59.999 in some exports.

**Cause:** Each export measured the difference between two clocks anew.

**Fix:** The difference moves only by whole seconds, and is rounded to minutes for steps of an hour or more.

**Test:** The script of this name.

**Cost and limits:** A date can be up to a second from the wall clock, or 30 s for such steps.
