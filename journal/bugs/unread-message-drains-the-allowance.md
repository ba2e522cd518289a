# An unread message drained the allowance

Found by the tester of radios, a model.

**How it showed.** An idle metered link cost 2.8 MB a day while one task waited to be acknowledged.

**Cause.** A watched neighbour was probed after 5.4 s of silence, though a metered radio beacons every 80 s. The source
also asked about the task every 40 s.

**Fix.** On a metered radio only a missed beacon calls for a probe. Along a paid route, queries back off to 560 s, and
suspicion waits 14 times as long.

**Test.** `crates/lab/tests/promises/radios.rs`: `a_message_that_waits_unread_costs_a_metered_link_little`.

**Cost.** A black hole on a paid route takes 14 times as long to be suspected, and a dead metered link with nothing
to carry takes 90 s to be missed.

**What failed.** Ending the probes alone left 550 kB a day of queries and signed answers.
