# A sensor with no battery clock withheld a fresh alert after a night off

**Found by** the tester of the leaves, a model.

**How it showed.** A sensor was off for longer than a lifetime, took an alert, and rebooted before it met its post. The alert was never sent, and ended `expired`.

**Cause.** A neighbour gives only the sum of the times off. The starts in between were marked as confirmed with the totals that a stopped clock had given, so the whole sum counted after each of them.

**Fix.** On a board with no battery, those starts now get bounds that allow for the missed time lying before them. So it raises no `overdue`. The upper bound on an age is unchanged, and a task
still waits on it. For any other message `age_since_accepted` leaves that part out, and calls the age a guess. It is in the clock, so it holds at a source, a mirror, a carrier and a destination alike.

A guessed age puts a message in doubt at a destination that has ever lost its disk. So the sure bound is kept where it costs under an eighth of the lifetime.
Starts that are merged no longer hide a guessed one in a confirmed one, which the test with 50 reboots found.

**Test.** `batteries::a_night_off_does_not_count_against_an_alert_that_came_after_it` and `a_task_still_waits_if_that_night_may_have_come_after_it`, and the script `linux-sensor-withholds-a-fresh-alert-too`.

**Cost.** If the night came after the message, that is now delivered late, as the guarantees allow for such a board. After 40 starts, a merged start is dated less exactly on such a board. No format changes.
