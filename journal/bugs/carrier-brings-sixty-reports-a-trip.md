# A carrier brought only 60 expiry reports for each round trip

**Found by** the testers of the core and of the record, both models, in plain use.

**Showed as** 60 `expired` reports of 300 after one trip, and 120 after two.

**Cause.** A question has at most 60 spans, and a flow had one question out at a time.

**Fix.** With no route, a source adds a question about what the waiting ones leave out, once it is full or the last is an hour old. It reads the waiting ones from its disk, so a restart repeats none.

**Test.** `questions::one_round_trip_settles_hundreds_of_readings_that_expired_one_by_one`.

**Cost.** Up to 32 questions of about 600 bytes wait for each destination. That is 1,920 spans a trip, and the last hour's may need the next.

**What failed.** With all those questions, a burnt source's expired readings filled a small post's ledger, and its mirror could deliver only 633 of 1,500 live ones. Expiries may now take only a
quarter of a ledger's ranges, beyond the front of the flow. So a post of 128 kB still settles only about 100 scattered ones a trip.
