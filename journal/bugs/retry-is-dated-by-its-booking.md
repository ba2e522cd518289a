# A retry that had waited for room was in doubt, though newer than the loss

**Found by** the fault search, seeds 853004825 and 860010198.

**Showed as** `in_doubt` for good. A full source refused a booked reading for minutes, its destination lost a disk meanwhile, and the source crashed during a later try.

**Cause.** A retry was taken to be as old as its booking. Only the crashed start had known that it was still refusing it long after.

**Fix.** While a booking is refused, its start notes every 5 s that it is still unused ([the same note](floor-passes-an-open-booking.md)), and a retry is dated from there. The note speaks of one past moment, so it is true on an old disk too.

Having the clients book again after each refusal would have left a hole in the flow for each, and mended nothing for other programs. It was not built.

**Tests.** `unused_bookings::a_retry_that_was_still_refused_after_its_destinations_loss_is_not_in_doubt`, the test of an old disk after it, and both cases.

**Cost.** One small sync in 5 s for each flow whose bookings go on being refused.
