# Open: a source that has restarted a thousand times keeps a healed mesh busy

**Found by** the fault search, in seeds 3482 and 74062656. In both, a source restarts about every 1.3 s for 40 minutes, so nearly every reading is a flow of its own.

**Cause in 3482.** The destination is a post of 128 kB that has lost its disk, and is full of doubts. Each of about 1,800 refused flows is offered again every 4 s, and asked about every 40 s.
That is 16 kB a second from the post, until its operator settles the doubts.

**Cause in 74062656.** The readings expired on their way, so the source must ask about each flow. That took 3,900 questions and as many answers, at four a second over three hops of 50 kbit/s. It was nearly done when the run ended, with 25 messages left.

**Not mended.** Both need the flows of one source to share a question, which changes the protocol. A longer pause between offers would delay every message that waits for room, and leave the queries. Nothing was tried.

**Tests.** Both seeds are in `tests/bugs/seeds.txt`.

## Doubts shut out later starts

For a while 3482 also left 18 readings undelivered that were newer than the loss. We suspected planning in slices, wrongly: that had only changed the order of arrival.
A destination keeps a limited number of ledgers for one source, and each start in doubt holds one until an operator acts. Once doubts had them all, every later start was refused.

Doubts now leave 64 ledgers free. The first fix refused a piece after it had arrived, and forgot that, so the same pieces came 27,000 times a minute. The refusal is now remembered like any other, and answers the offer.
The test is `doubts_from_hundreds_of_starts_leave_room_for_the_readings_of_later_ones`.
