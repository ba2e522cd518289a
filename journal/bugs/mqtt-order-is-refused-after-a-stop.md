# An order over MQTT was refused as `in_doubt` after a stop

**Found by** the developer of [the fence](../mqtt-crash-or-copy.md), a model. A kill or a clean stop during the order's wait for the broker was enough, and later requests passed it.

**Cause.** An order crossed the fence with no bookings, so the next start could not rule out that it had been sent.

**Fix.** Its members are booked first, and [kept like tasks](mqtt-tasks-are-accepted-and-skipped-after-a-crash.md). An order that waits for a file needs no booking, since its members skip a second task under its key.

**Test.** `test_a_request_that_waited_for_the_broker_as_the_post_stopped_is_sent_in_its_turn`.

**Cost.** Orders now share the gap that tasks have: a copy from the wait itself knows only the first booking, which another task may lapse.

**Left open.** A task that is overtaken still waits a second time with no booking. A crash then leaves the same folder and marks as a copy whose original went on to send it, so sending it could run it twice. Booking it again for each wait can starve. `test_an_overtaken_task_that_waited…` is expected to fail.
