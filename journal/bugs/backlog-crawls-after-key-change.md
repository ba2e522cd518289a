# After a change of keys, a backlog on a live path crawled

Found by the tester of the edges, a model, with real processes.

**How it showed.** 300 readings waited behind a cut while their post was rotated. Between 0 and 26 had come 110 s after the path returned.

**Cause.** Relays held copies with the old tags, and answered the source with "I have them". The post found them out one window at a time, and each refusal paused the whole flow for 30 to 60 s at every hop.

**Fix.** At a revocation, a relay marks the tagged pieces of that node's flows as outdated, and asks those before it to send them again. A copy with another seal replaces the old one and is passed on in turn. So a mirror has good seals
again within seconds, if its source is in reach. Where a stale copy is refused after all, it rests and the flow does not pause. A source pauses only when the same piece is refused twice.

**Test.** `crates/node/src/tests/revocations.rs`: `a_backlog_crosses_a_live_path_in_time_after_a_change_of_keys`, `a_mirror_is_given_the_new_seals_so_that_the_source_may_still_burn`.

**Cost.** Each waiting piece of the node's flows crosses each link that it had crossed once more, even if its seal was good.

**Wrong guess.** Asking at the revocation seemed enough. But a rotated source restarts, and its mirror then pairs with it again by offering its own copies, which moved nothing. The mirror now asks then too.
