# A member behind a relay of 0.4.0 never got a group's file if the issuer burnt

**Found by** a reader of the manual, a model, among the limits of objects.

**Cause.** The member pleaded only with the issuer, and took parts only from it.

**Fix.** From its second plea on, a member with no route to the issuer also pleads with the posts that it can reach, in turn. A post that knows the charter
fetches the object from any holder, and sends it on. The member takes parts from anybody, since it checks each against its stub.

**Rejected unbuilt.** Holders could offer the file to the members, which would need no post. But every drone that had left the issuer would then write
to thousands of members.

**Test.** `a_member_behind_an_old_relay_gets_it_from_a_second_disk_after_its_issuer_has_burnt`, in `crates/node/src/tests/objects.rs`, which failed
before the fix. Its old relay is a new one that is told nothing of objects.

**Cost.** One more plea in each round while the issuer is out of reach.

## With no other post

That left a fleet with one post, which is the usual kind. The rejected idea mends it once it is bounded. Only a former neighbour of the issuer offers, never a carrier, and only to members whose stubs it keeps.
It writes to four in a round, at intervals that double from 30 s to an hour, and a plea makes it start afresh. An offer is a message of no parts, which 0.5.0 reads and ignores. It lives for ten minutes, so it boards no carrier.

**Test.** `a_member_behind_an_old_relay_needs_no_other_post_for_that` was expected to fail, and now passes. It was not played with a real relay of 0.4.0.

**Cost.** In a fleet that 0.4.0 founded, such a node sends up to about 30 small messages in its first hour without the issuer, for each file that has members left. It then sends four an hour.

**Left.** The member must run 0.6.0, and needs a live route to that node.
