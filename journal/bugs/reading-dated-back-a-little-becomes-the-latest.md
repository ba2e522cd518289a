# A reading that was dated back a little became the latest

**Found by** a tester, a model. It is the twin of [an older bug](an-older-reading-becomes-the-latest.md).

**How it showed.** `temp_c=96` was followed by `temp_c=21` with `age_s: 20`, and the map showed 21. A buffer that was emptied newest first chained this for an hour.

**Cause.** Numbers decided within 30 s, because the post could not tell a program's `age_s` from an error in an age.

**Fix.** The node now tells the post that part of the age. A message that was sent later and had waited no longer is surely the later, whatever the ages. Otherwise
the ages decide. Readings, places, health, the map's colours and the posts' ledgers all use this one order, in `picture/nodes/order.rs`.

**Rejected.** A window of 3 s in place of 30 would still chain for readings that are a second apart. The source's sealed date would give a total order, but clocks jump.

**Test.** `the_reading_that_was_taken_last_is_the_latest_at_every_post_whatever_the_order_of_arrival`.

**Cost and limits.** Each shared fact has one or two more bytes before compression, in a place that 0.6.0 passes over. If the later message had waited longer, and the
two were taken closer together than their ages' error of a few seconds, either may stand.
