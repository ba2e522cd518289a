# Groups' files locked out an absent member

**Found by** the tester of the core, a model. After 256 files with one member away, every booked list was refused as `too_many_unused`. Release 0.5.0
does not do this.

**Cause.** The fix for records passes over numbers after each file. Those holes counted as lapsed bookings.

**Fix.** They no longer count.

**Test.** `numbers_that_were_passed_over_bar_no_booking`.

**Cost.** None is known.
