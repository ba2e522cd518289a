# Unread reports blocked cancellations

**Found by** the tester of the record of requests, a model.

**How it showed.** A post whose results were unread owed 400 kB of control messages, and a cancelled task ran.

**Cause.** Up to 256 reports were lodged in one message whatever their size, and again every 30 s. Cancellations queued behind those.

**Fix.** A lodging holds at most 3 KiB of results, and the next waits until it has come back or been given up. A refused control message can be overtaken.

**Test.** `unread_results_that_a_small_neighbour_cannot_keep_hold_up_no_cancellation` in `crates/lab/tests/promises/full_stores/controls.rs`.

**Cost.** A burst of unread reports gets its second copy at one lodging for each round trip.
