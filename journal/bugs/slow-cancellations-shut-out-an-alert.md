# Slow cancellations shut out an alert

**Found by** a tester of the fixes for 0.8.0, a model. It was a regression, and was never released.

**How it showed.** A post with 128 kB was full of readings, and 130 short ones were cancelled 2 s apart. It then refused every alert and task as `store_full`. Release 0.7.0 still took five alerts.

**Cause.** [So that a full issuer copies its cancellations](cancellation-at-a-full-issuer-gets-no-second-copy.md), they were taken up to the very level of alerts. One that has a message to
itself takes a little more room than a short reading frees.

**Fix.** Beyond the first few for a destination, a cancellation's message must leave room for the largest alert.

**Test.** `controls::slow_cancellations_leave_room_for_an_alert`.

**Cost.** Within 2 kB of that level, a cancellation waits until more room is freed, and `on_one_disk` counts it meanwhile.
