# Expired tasks stayed overdue, although a drone shuttled

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** Three of four tasks that had expired on the way had no last report after nine round trips.

**Cause.** With no route, an issuer adds no question while it still holds the last, unless that is an hour old. The answer came back with the drone, but the question's own receipt is fetched only after 20 minutes.

**Fix.** A question of which nothing is awaited any longer holds up no other.

**Test.** `leaves::trials::tasks_that_expire_one_after_another_are_settled_by_drone`, and the script of this name.

**Cost.** One more question for each round trip, while messages keep expiring.
