# The truck that brought a post's new keys took a worthless second copy

Found by the tester of the fixes to keys, a model, with real processes.

**How it showed.** A sensor handed eleven messages to the truck, obeyed its decrees, counted the truck as its second disk, and burnt. The post rejected all.

**Cause.** The messages crossed before the decrees. The truck had heard of the revocation earlier, so it did not take them for outdated, and answered the new seals with "I have them".

**Fix.** In a flow with a revocation, a relay counts as outdated the tagged pieces that come from a neighbour whose decrees differed when they met (`review_new_seals`).

**Test.** `crates/node/src/tests/revocations.rs`: `a_carrier_that_brings_a_posts_new_keys_takes_a_copy_that_the_post_accepts`.

**Cost.** Such a piece crosses again when it is offered again, even if its seal was good.

**Wrong guess.** Sending the announcement first seemed enough, but a source sends before it has heard anything.

**Later.** This suspicion caused stale-seal-replaces-a-good-one.md, whose fix replaced it.
