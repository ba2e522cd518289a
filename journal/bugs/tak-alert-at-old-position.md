# TAK showed an alert at an old position

**Found by** the tester of the connectors, a model.

**How it showed.** An alert overtook its drone's readings, and its marker stayed 22 km off for five minutes.

**Cause.** A subject was sent again early only if it had been observed later.

**Fix.** A marker that has moved is sent again, a second later in `time`. The twin: an alert that had been an hour on its way got no marker
at all. Its hour now counts from its arrival.

**Test.** In `crates/post/src/cot/mod.rs`: `an_alert_moves…` and `an_alert_that_was_two_hours…`.

**Cost.** None.
