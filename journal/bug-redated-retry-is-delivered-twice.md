# Open: a retry is delivered twice if its booking was made on a clock that was ahead

- **Found by** the tester of the last fixes, a model.
- **How it showed.** A sensor booked a reading on a clock 40 s ahead. It was delivered, the post lost its disk and its record, and then the sensor
  lost its disk. The retry was given to the application again. Release 0.3.0 does the same.
- **Cause.** A destination that has lost its disk takes a retry as new if its booking is newer than the loss. The booking has only a date, which
  nothing can check once the source's disk is gone.
- **Fix.** None has been tried. A booking could say whether a second clock had agreed with its date, and otherwise count as of any age. That would put
  more retries in doubt.
- **Test.** `unused_bookings::nor_if_it_was_booked_on_a_clock_that_was_ahead`, which is expected to fail. The test before it is its control.
- **Cost.** None.

A fix of needless doubt (seed 863009950) had widened this to retries on a clock that was behind. It is undone, since a doubt is the safer fault, and
kept as `experiments/redate-on-an-empty-disk.patch`.
