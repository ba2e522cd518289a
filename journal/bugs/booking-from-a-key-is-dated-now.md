# A booking that was made from a key had a message delivered twice

**Found by** the tester of task order, a model, by reading.

**Showed as** a second delivery, when the destination lost its disk, the application then booked the message under its old key, and the source lost its disk too.

**Cause.** The booking had the id of the accepted message but the date of the call, so the retry passed for newer than the destination's loss.

**Fix.** Such a booking is dated by its message's age, or is of any age if the message has ended.

**Test.** `final_reports::a_booking_that_is_made_from_a_key_is_not_taken_for_newer_than_a_loss`.

**Cost.** None.
