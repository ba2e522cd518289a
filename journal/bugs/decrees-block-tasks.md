# One new decree sent all decrees again, ahead of tasks

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** With 1,000 decrees on every node and one new one, a task with 120 s to live never crossed two links of 20 kbit/s.

**Cause.** If two digests differed, both ends queued every decree in the urgent lane, from the first, at each meeting. Each new one was echoed to its sender.

**Fix.** Neighbours compare sums over a tree of sixteen branches, and send only the difference (`decrees/exchange.rs`). Decrees go in the normal lane, revocations first, with about a fifth of it when it is busy. The last four revocations that a node heard go at once, since the comparison takes round trips. A neighbour that answers the sums with a decree is of 0.3.0, and is sent all of them, in the normal lane.

**Test.** `crates/node/src/tests/decrees.rs`: `neighbours_send_only_the_decrees_that_differ`, `messages_do_not_wait_for_a_flood_of_decrees`.

**Cost.** A new optional record, tag 140. A neighbour of 0.3.0 still floods its own direction.

**Rejected.** A flag at the end of the hello would have shown the release sooner, but changes a released record's sample.
