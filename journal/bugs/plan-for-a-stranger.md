# A flight plan for a carrier that did not exist was said to be on its way

Found by the tester of the operator's tools, a model, by reading.

**Cause.** Only a task's destination was checked against the roster.

**Fix.** A plan's carrier is checked in the same way, so an unknown or revoked one is refused.

**Test.** `crates/lab/tests/promises/flight_plans.rs`: `a_plan_for_a_carrier_that_is_not_enrolled_is_refused`.

**Cost.** A newcomer must be announced before it is given a plan.
