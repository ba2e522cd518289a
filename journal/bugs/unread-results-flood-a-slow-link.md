# Unread results flooded a slow link

**Found by** the tester of the record of requests, a model.

**How it showed.** On 50 kbit/s, 150 kB of unread results became 750 kB of control messages, and a cancellation waited 58 s.

The cause, the fix and the test are those of [unread-reports-block-cancellations](unread-reports-block-cancellations.md).
