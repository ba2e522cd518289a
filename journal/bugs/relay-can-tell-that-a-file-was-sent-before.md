# A relay could tell that a group's file was sent before

**Cause.** An object's key followed from the file's bytes, so the same file had the same name and the same parts.

**Fix.** The key also follows from the order: its key, or else its lowest booking, or else the next id of its issuer (`outbox/object.rs`). A retry that finds one of its stubs takes the key from there. That covers an order whose bookings, keys or release have changed since its first try.

**Tests.** `a_relay_cannot_tell_that_two_orders_have_the_same_file` was expected to fail. `each_order_of_one_file_is_another_object_to_a_relay` and `a_retry_of_an_order_is_the_same_object_even_after_a_lost_disk` are new.

**Cost.** Each order stores and spreads its own copy. A charter still shows the exact length. Hiding that needs padding, which members of 0.6.0 would hand to their applications.

**A regression, and its mend.** An order that 0.6.0 accepted, and that was retried on an empty disk under 0.7.0 before any stub had come back, became a second object. A member that had the old stub would wait for the old object. Nothing in a booking said which release made it. A stub's booking now names its own start, in the list that only tasks used, and one that names none gets 0.6.0's key. `a_retry_on_an_empty_disk_of_an_order_that_0_6_0_booked_is_the_object_that_it_began` failed before. It makes such bookings by hand, and does not run 0.6.0.
