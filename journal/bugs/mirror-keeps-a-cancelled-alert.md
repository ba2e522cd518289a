# Open: a mirror that restarts keeps an alert that was cancelled after it was served

**Found by** the tester of the last fixes, a model.

**Shows as** a copy that a mirror still owes long after the source has heard `in_doubt`. It takes room and a query now and then, until its lifetime ends. Nothing is lost or answered wrongly.

**Cause.** A mirror keeps what is in doubt, since the destination may yet hand it over. Only for tasks does a notice say that a doubt is over for good. So a mirror that restarts as the cancellation passes is never released.
Readings go the same way, and tasks do not.

**Not attempted.** `given_up` could cover every class. But it means "in doubt with no body here", and a mistake there would have mirrors drop the last copy of a live reading.

**Test.** `cancels::a_mirror_that_restarts_lets_go_of_an_alert_that_was_cancelled_once_served`, which is expected to fail.
