# Readings in doubt went round a healed mesh for ever

- **Found by** the fault search, seeds 70242298 and 860013896.
- **How it showed.** A post had no room for all that it had in doubt. Every ten minutes a relay suspected its honest neighbour, and sent those readings another way.
- **Cause.** A destination signs for the pieces that it has refused. The last relay offers only the first few, so nothing was signed for those behind them.
- **Fix.** The same signed notice says how far the blocked pieces reach, and now counts for all of them (`relay/arrivals.rs`).
- **Test.** `relays_are_not_suspected_for_doubts_that_wait_behind_refused_ones` in `crates/lab/tests/promises/found.rs`. Of 12 timings, 10 failed before.
- **Cost.** A relay that discards such pieces is noticed only once their destination has room.
