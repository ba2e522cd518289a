# A drone deleted the last copy of a new sensor's backlog

Found by the tester of the keys, a model, with real processes.

**How it showed.** A drone took custody from two new sensors, which then burnt. It reached the post ahead of their announcements, and deleted all 11 messages of one sensor. With the announcement on board, the fire alert overtook it and was lost.

**Cause.** The post answered `Invalid` to any seal that it could not confirm, and a custodian drops what the destination calls invalid.

**Fix.** A tag under unknown keys cannot be told from a forged one, so no failed tag is now called invalid (`keyring/src/missing.rs`, `inbox/admit.rs`). The destination turns it away, as a full quarantine does, and every release keeps what is turned away. The same goes for a signature by an unannounced post, a body for keys that the destination has not been given, and a guessed age that looks too old. A giver that is the source still hears `Invalid`: it drops nothing, and 0.5.0 would otherwise resend every 4 s. A post that was waiting for an announcement also passes it back to its giver, which then offers the pieces at once.

**Twins.** A carrier discarded a flight plan that named a post of which it had not heard. Receipts and bulletins of an unannounced post, checkups of an unannounced node, and a wiped source's own pieces for any post were counted as forged. See also group-file-from-a-new-post-never-arrives.md.

**Tests.** `crates/node/src/tests/late_announcements.rs`: `a_drone_keeps_the_last_copies_of_what_its_post_cannot_check_yet` and `a_drone_takes_a_plan_with_a_post_that_it_has_not_heard_of`.

**Cost.** The post's neighbour now keeps a forged reading until a real one replaces it or its lifetime ends, and offers it once a minute. It also keeps an unannounced node's backlog. A full relay still forwards, which `a_backlog_that_waits_for_an_announcement_does_not_block_a_small_relay` checks.

**What failed.** A first rest of 4 s in place of 60 s also let the drone deliver within its visit. But it made mirrors offer a revoked backlog more often than two tests of the quarantine allow.
