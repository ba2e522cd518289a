# A second restart left a retry on a wrong clock in doubt

**Found by** the fault search, seed 310001973. It had passed only while [bookings were dated too late](booking-is-dated-too-late.md).

**Showed as** `in_doubt` for good, for a reading that was booked 20 s after its destination's loss, and retried on a clock that was 30 s ahead.

**Cause.** The [booking's own date](retry-stays-in-doubt-on-a-wrong-clock.md) was kept in memory. Keeping it was not enough: it was turned into a time before the retry, and added to the retry's age, which counted uncertain time off twice.

**Fix.** The date is noted for each flow, and is compared with the loss directly.

**Test.** `unused_bookings::a_retry_on_a_clock_that_is_ahead_is_dated_again_however_often_its_source_restarts`.

**Cost.** Note 86. The retries of one flow share the date of the earliest.
