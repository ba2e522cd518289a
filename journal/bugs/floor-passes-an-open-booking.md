# An accepted reading was never delivered, because the floor had passed its booking

**Found by** the tester of the core, a model.

**Showed as** a reading that was accepted under a booking from before a restart, and then dropped, with only `in_doubt` to show for it. No disk was lost.

**Cause.** Unused bookings were known only in memory. A later start took the lowest piece that it held for the flow's floor, and told the destination so once the flow had 64 gaps.

**Twin.** With more than eight gaps, the same retry counted as one that may have expired unsent, and was reported `expired` at once.

**Fix.** A flow whose messages pass an unused booking notes its unused bookings, in the same commit (`outbox/unused.rs`). Later starts keep the floor below them, and know that they never expired.
A later start cannot lapse them instead: its disk may be a copy from before they were used, and `booking_lapsed` says that nothing was sent.

**Tests.** `unused_bookings::the_floor_does_not_pass_a_booking_of_an_earlier_start`. Its neighbour checks that the holes shut no backlog out of a small destination.

**Cost.** Note 84, written only while bookings are used out of order or wait for room.

**What is left.** More than four holes in a flow are kept for an hour of running, as their own start would keep them, since they could fill a ledger. A retry after that can still end `in_doubt`.
So can one of a booking that release 0.3.0 gave.
