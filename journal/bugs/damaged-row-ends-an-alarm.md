# Damage to a row of the queue ended its alarm

- **Found by** the second tester of alarms, a model, from a lead of the tester of paging.
- **How it showed.** The alert stayed on the console, was never paged, and no fault showed.
- **Cause.** Nothing brought back a row of the queue, as a fact does for an alert.
- **Fix.** A post that meets damage in its folder queues each unacknowledged alert that has no row. With reminders off it does not, since
  a paged alert has no row either, and one bad page would page thousands again. That case is open.
- **Test.** `paging/damaged-row-ends-an-alarm.py`, and `an_alarm_whose_row_is_damaged_…` in `alarms/tests.rs`.
- **Cost.** After damage, an unacknowledged alert from before the outlet was set up is paged too.
