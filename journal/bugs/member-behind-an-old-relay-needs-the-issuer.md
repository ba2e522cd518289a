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

**Left as it is.** With no other post in reach, or old relays between every post and every holder, the file waits until a relay is upgraded.
