# A booking was dated by a clock that had since gone back

**Found by** the fault search, seed 860002531.

**Showed as** needless doubt: the retry's clock read earlier than its booking, which then counted as of any age. With a later retry it is worse. The booking looks newer than a loss that its first try came before, and it is delivered twice.

**Cause.** A node that is guessing its time off takes the longest that its clock has shown, which is the safe side for lifetimes. Bookings took their date from that guess, and for them it is the unsafe side.

**Fix.** A booking takes the earliest date that the clock has shown.

**Tests.** `unused_bookings::a_booking_is_not_dated_by_a_clock_that_was_ahead_as_its_node_started`, and the case.

**Cost.** A retry that was booked on a clock that had stepped back is in doubt for that much longer after a loss.
