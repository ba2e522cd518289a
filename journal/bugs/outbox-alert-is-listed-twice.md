# An `Outbox`'s alert was listed twice

**Found by** the tester who followed the manual, a model.

**Cause.** Posts know an alert's copies by their date, and the outbox sent each copy in a call of its own.

**Fix.** The copies that are at the front of their lines go in one batch.

**Test.** `test_an_alerts_copies_have_one_date_however_slow_the_outboxs_disk_is`.

**Cost.** The first copy waits for the others' bookings. A copy that the node refuses while it takes the others still gets a later date, as with any alert to all posts.
