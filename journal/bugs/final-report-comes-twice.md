# A final report came twice

**Found by** the tester of the clients' record, a model, in plain use.

**Showed as** two `delivered` reports for one task. A carrier had been away with a copy, and brought it back to the issuer.

**Cause.** Five paths each decided whether a report was allowed, from whatever was in memory. The issuer took the copy back, sent it to the device, and reported the answer.

**Fix.** `report()` alone decides, from `outbox/ended.rs`: one note for each flow, written in the same commit as the report, with the ranges that have had a final one. Nothing follows those but
the result of a delivered task. The returned copy still travels, since its notice is what frees the carrier.

**Test.** `final_reports::a_copy_that_a_carrier_brings_back_is_not_reported_again`.

**Cost.** A new note (tag 90) of about 75 bytes, rewritten with each batch of final reports. It is kept for 31 days, for the latest 16 starts to each destination and class, and for one flow in
8 kB of store. Each set keeps its latest 16 ranges. Beyond these the destination is asked, as before, and the same final report can come again.

**Wrong guesses.** The first version kept a note for every start, which took 33 kB at a sensor that boots for each reading. One set for each outcome breaks into a range for each task where
outcomes alternate, so there is also one set for both.
