# A backup of a running node brought stale tasks back to life

**Found by** the tester of the operator's tools, a model.

**Showed as** a task of 20 s that ran after 40 s, and after `overdue`, with all clocks right. The post had been restored from a `tar` that was made while it ran.

**Cause.** Compaction removed a segment under `tar`, and the calendar with it. The node began a new calendar with no time off, so every stored age went on from where it had stood. Damage to both
copies of the calendar did the same.

**Fix.** Each stored piece ends with the date of its stamp. With no calendar, the node builds one from those dates (`clock/dates.rs`), and the start is then weighed like any other. A stamp from before
all of them, as in a store of 0.3.0, may be of any age: its message is kept and withheld.

**Tests.** `a_node_whose_calendar_is_missing_delivers_only_what_is_alive`, and `stamps_that_outlive_the_calendar_are_as_old_as_their_dates_say_or_of_any_age` in `clock/tests.rs`.

**Cost.** Four bytes for each stored piece, about 1% of a reading. Nothing changes on air.

**Wrong guess.** Taking the gap for unknown is enough for a right answer, but then one bad sector would have cost a sensor its whole backlog. A separate note of the date is no safer than the calendar.
