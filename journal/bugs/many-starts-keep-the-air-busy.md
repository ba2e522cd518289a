# Open: a source that has restarted a thousand times keeps a healed mesh busy

**Found by** the fault search, in seeds 3482 and 74062656. In both, a source restarts about every 1.3 s for 40 minutes, so nearly every reading is a flow of its own.

**Cause in 3482.** The destination is a post of 128 kB that has lost its disk, and is full of doubts. Each of about 1,800 refused flows is offered again every 4 s, and asked about every 40 s.
That is 16 kB a second from the post, until its operator settles the doubts.

**Cause in 74062656.** The readings expired on their way, so the source must ask about each flow. That took 3,900 questions and as many answers, at four a second over three hops of 50 kbit/s. It was nearly done when the run ended, with 25 messages left.

**Not mended.** Both need the flows of one source to share a question, which changes the protocol. A longer pause between offers would delay every message that waits for room, and leave the queries. Nothing was tried.

**Tests.** Both seeds are in `tests/bugs/seeds.txt`.
