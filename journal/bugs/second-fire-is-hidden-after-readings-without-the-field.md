# Readings without the field joined two fires

**Found by** the tester of the clients and posts, a model. A sensor that gives `smoke` only when there is some had no alert for a fire three days
after its first.

**Cause.** A reading that lacks the field was never taken as clear.

**Fix.** See [the bound on a spell](second-fire-is-hidden-after-another-post.md).

**Tried, and wrong guesses.** Counting such a reading as clear was rejected. A sensor that gives its low battery hourly, between other readings, would
raise an alert each hour.

**Test.** `every_fire_has_one_alert_at_every_post_whatever_the_order_of_arrival`.

**Cost.** As there.
