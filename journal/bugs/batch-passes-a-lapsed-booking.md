# A task passed an earlier one of its own batch

- **Found by** the fault search (seed 120031308), traced by its keeper, a model.
- **How it showed.** An application booked "arm", its node restarted, and it then submitted a batch of "arm" and of "fire" under a plain key. "Arm"
  was refused as `booking_lapsed` and "fire" was accepted. The application booked again and repeated the batch, and "fire" ran first.
- **Cause.** A refusal holds up the rest of its batch, but `booking_lapsed` held up only other first tries under a booking. The exception was meant
  for retries, which may have been sent already, and also let through messages with no booking.
- **Fix.** Only a retry is excepted.
- **Test.** `a_task_with_no_booking_does_not_pass_one_of_its_batch_whose_booking_has_lapsed`, in `promises/bookings.rs`.
- **Cost.** A message with no booking can now be answered `booking_lapsed`. It is sent again with the rest of its batch.

The first guess was that the device had not waited for a listed predecessor. The ids showed that the source had numbered the two the other way round.
The clients book every message, so only a program that mixes bookings and keys over HTTP could meet this.
