# A relay could tell that a group's file was sent before

**Cause.** An object's key followed from the file's bytes, so the same file had the same name and the same parts.

**Fix.** The key also follows from the order: its key, or else its lowest booking, or else the next id of its issuer (`outbox/object.rs`). A retry that finds one of its stubs takes the key from there. That covers an order whose bookings, keys or release have changed since its first try.

**Tests.** `a_relay_cannot_tell_that_two_orders_have_the_same_file` was expected to fail. `each_order_of_one_file_is_another_object_to_a_relay` and `a_retry_of_an_order_is_the_same_object_even_after_a_lost_disk` are new.

**Cost.** Each order stores and spreads its own copy. A charter still shows the exact length. Hiding that needs padding, which members of 0.6.0 would hand to their applications.

**Left.** An order that 0.6.0 accepted, and that is retried on an empty disk under 0.7.0 before any stub has come back, becomes a second object. A member that has the old stub waits for the old object, and the file expires there if no other node has that. Nothing in a booking says which release made it.
