# A black hole cleared itself by ending its meetings

Found by a model that read the journal, and shown with a mock neighbour.

**How it showed.** A captured sensor claimed a route, took custody, kept nothing, and restarted its link every 5 to 100 s. A reading beside an honest path had not arrived after half an hour.

**Cause.** Suspicion, and the timers that lead to it, ended with the meeting.

**Fix.** They are kept for a neighbour that is back within 30 s, less the time that it was away (`relay/suspicion.rs`). A longer absence lets another route be used. black-hole-locks-other-routes.md was needed too.

**Test.** `crates/node/src/tests/black_holes.rs`: `one_that_keeps_ending_its_meetings`.

**Cost.** An honest neighbour that is wrongly suspected is no longer cleared by a short parting, but only by a signed word.

**Wrong guess.** The first test passed without any fix. With the liar in earshot of one node, an honest route won the race at its second restart.
