# A source that had met nobody ignored a long time off

**Found by** the developers.

**Showed as** readings and tasks delivered long after their lifetimes, with every clock right, if their source was off for over 15 minutes before its first meeting.

**Cause.** Such a gap was taken for a clock being set, as on a board that first boots with no GPS. The two [had been called twins](late-on-clocks-that-nobody-can-check.md), so right clocks paid for wrong ones.

**Fix.** They differ in one thing that the node can see. A clock that was never set shows 1970, or the date of its system's image, and both are before the node's credentials were written.
A long gap is believed if the clock showed a later date before it, and shows the gap itself at the start. It then withholds, as on any other node, and deletes nothing.

The date is that of the credentials file, and at least 2025. A date inside the file would have been surer, but older releases could not have read it.

The first version believed any clock about the gap. The tester of these fixes, a model, then showed a board that boots in 1970, gets a fix and reboots: its neighbour's date
made 57 years of time off. `first_meetings::a_clock_that_starts_behind_each_time_and_is_then_set_ages_nothing` plays that.

The search then found a clock that was far ahead across two starts and came back before a third (312004027). Its gap stood, though its first neighbour agreed with the corrected clock.
That now takes the gap back, as on a node that has met others (`first_meetings::a_long_gap_is_taken_back_with_the_clock_that_showed_it`).

One test also failed: a neighbour's unconfirmed calendar that was years ahead had become believable, and hid its wall clock, which had been put right. The wall clock is preferred there, as before.

**Tests.** `first_meetings::a_source_that_was_off_for_long_before_its_first_meeting_delivers_only_what_is_alive`. The twin,
`clocks::a_clock_that_was_wrong_from_the_first_start_and_is_then_set_deletes_nothing`, is unchanged.

**Cost.** A first start on a clock that is behind, yet later than the credentials, ages its messages by that error if the clock is set while the node is off. They may then be withheld, and truthfully reported `expired`.
[That has no fix](clock-set-while-off-ages-a-first-start.md). A credentials file that is written anew [once hid the gap](new-credentials-hide-time-off.md).
