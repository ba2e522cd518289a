# No `expired` came over a carrier that took more than an hour

**Found by** the tester of the core, a model, in plain use.

**Showed as** only `overdue` after three round trips of a truck that took 65 minutes each way.

**Cause.** Questions and answers lived for an hour, so each died on the way.

**Fix.** They live for a week. Only reports that are lodged with a neighbour keep the hour. A question had been renewed by dying, so [more are now added](carrier-brings-sixty-reports-a-trip.md) while it waits.

**Test.** `questions::an_expiry_is_settled_in_one_round_trip_of_a_slow_carrier`.

**Cost.** An answer to a node that has burnt stays stored for a week. A carrier that takes longer than that still brings no final report.
