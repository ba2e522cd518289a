# A post whose clock was never set misdated backlogs

**Found by** the tester of the clients and posts, a model. All readings from before its first start had one date, and two fires gave one alert.

**Cause.** A moment is unsigned, and counts from the first start's wall clock.

**Fix.** A new post's time begins a year after 1970 at the earliest. Dates come from the wall clock, and do not change.

**Test.** The script of this name.

**Cost.** None is known.
