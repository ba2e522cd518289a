# An edited booking stopped the node

**Found by** the reviewer of correctness, a model.

**Showed as** a panic. A booking for 5 bytes was edited to 3,000, with its checksum worked out again, and submitted.

**Cause.** Only the booking's first number was checked. Taking the second, which had never been given, failed an assertion.

**Fix.** The whole range must be unused. Otherwise the answer is `wrong_booking`.

**Test.** `a_booking_that_is_stretched_over_other_numbers_was_never_given` in `outbox/numbering.rs`. It costs nothing.
