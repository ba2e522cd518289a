# Unread messages were delivered after the joint key was revoked

Found by the tester of the keys, a model, with real processes.

**How it showed.** Five readings for any post were unread at a post when `revoke-0-0` came, and all were delivered. The same readings went to the quarantine if they came a moment later.

**Cause.** An arriving piece was judged by the keys of both ends, and a stored one only by its source's. A post's own leaked key had the same gap.

**Fix.** A destination judges stored pieces by the call that it uses for arrivals (`relay/seals.rs`).

**Test.** `crates/node/src/tests/late_announcements.rs`: `unread_messages_go_to_the_quarantine_when_their_destinations_key_is_revoked`.

**Cost.** The revocation that ends a routine rotation of a post also moves its unread messages to the quarantine, until their sources send them again. Such a post checks the seals of all its unread messages at each start.
