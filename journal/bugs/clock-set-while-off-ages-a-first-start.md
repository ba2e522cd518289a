# Open: a clock that is behind in a first start, and is set while the node is off, withholds live messages

**Found by** the developers, as the cost of [counting a long time off before the first meeting](late-before-a-first-meeting.md).

**Shows as** `overdue` at once, and `expired` when its lifetime has really passed, for a message that is never delivered.

**How far it reaches.** Two and three starts were played with a clock two days behind, in all 48 ways in which each start boots right or behind, gets a fix or none, and has a clock that runs or stands still while off.
The reading is withheld in just those in which the clock is first put right *between* two runs of the node. A board with no battery resumes from where it stopped, and delivers if its fix comes while the node runs.
The package's service does not wait for the time to be set. A clock that is before the credentials' date is harmless too, and so is a restart within one boot.

**Proof.** In one history a node is enrolled, accepts a reading of a day on a right clock, and is off for two days. In the other it first starts two days later, on a clock that still shows the day of its enrolment, and is
rebooted with the clock set. Both then have the same disk, credentials and clock. No other node has heard either before, so no neighbour can say anything different. The reading is a day late in the first and alive in the second.

| way | why it lost |
| --- | --- |
| Undo the fix. | A task then runs days after its lifetime with every clock right, and with no warning. Withholding is reported truthfully, and is what a node that has met others does in the same case. |
| Undo it for all but tasks. | A stale alert would pass for a fresh one on right clocks. `a_source_that_was_off_for_long_before_its_first_meeting_delivers_only_what_is_alive` demands otherwise. |
| Believe only a clock that has a battery, or that the kernel calls synchronised. | A virtual machine, or a board whose clock is set by a script, shows neither and can be right. It would deliver late again. |

These were weighed, and not built.

**Seed 150041679** is a smaller twin. A post's first start was 30 s behind. It reopened its store, and the clock was then set. A clock that stood still for 30 s while off shows the same, and there the task of 20 s is stale.
The simulator plays that reopening as a reboot. A real node times it by the machine's own clock.

**Tests.** In `first_meetings`, `a_clock_that_is_behind_in_a_first_start_and_is_set_while_off_ages_nothing` and `a_clock_that_was_a_little_behind_from_a_first_start_withholds_no_task` are expected to fail.
The test before each plays its twin.
