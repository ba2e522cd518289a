# A truck that brought a rotated sensor's decrees and messages delivered none

Found by the tester of the fixes to keys, a model, with real processes.

**How it showed.** The post rejected eleven messages and then obeyed the announcement. The truck beside it offered none again for half an hour.

**Cause.** Only recent revocations went ahead of messages, and not the announcements. And any refusal in a flow with a revocation rested for half an hour.

**Fix.** A recent revocation takes the announcement of its node's new keys with it, and a restart no longer leaves none recent. The long rest applies only while an end has no known keys in force.

**Test.** `crates/node/src/tests/revocations.rs`: `a_carrier_delivers_messages_that_it_brings_with_their_sources_new_keys`.

**Cost.** Up to four more decrees go ahead of messages when neighbours' decrees differ. A copy with an outdated tag whose source has burnt is tried once a minute until it expires.
