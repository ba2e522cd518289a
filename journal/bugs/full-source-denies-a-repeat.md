# A full source denied a message that it had accepted

**Found by** the fault search, at seed 3000440304.

**Cause.** After damage, a repeat under a key is stored again, since only the key may be left. A full store refused that as `store_full`, which tells the application that the message was not accepted.

**Fix.** A temporary refusal of a message whose key is known is `unavailable`, which says that it may have taken effect (`refusal_of`). The clients treat it like a call with no reply.

**Tests.** `a_full_source_does_not_tell_such_a_retry_that_it_was_never_accepted`, and the seed. A message for a group was left out at first, and has `nor_the_retry_of_a_message_for_a_group`.
The simulator allows `unavailable` only from a node whose disk it has damaged, and still fails on any other refusal of a repeat.
