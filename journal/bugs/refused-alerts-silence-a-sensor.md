# Refused alerts silenced a sensor

**Found by** the tester of the clients, a model, in plain use.

**Showed as** `too_many_unused` for every alert, for an hour, after a script had sent them too fast for 260 s.

**Cause.** The rate was checked only at submission. Each refusal left an abandoned booking, and 256 such holes stop all booking until they lapse.

**Fix.** Booking checks the rate too, so the hole is seldom made. And when there are too many holes, those under which a message was refused, for any reason, lapse at once.

**Test.** `final_reports::refused_messages_that_are_abandoned_do_not_stop_later_ones`.

**Cost.** Booking an alert can be refused as `rate_limited`.

**Not built.** Lapsing any old hole under pressure would take bookings from under an application that is about to use them.
