# A group's file from a new post never arrived

Found by the tester of the keys, a model, with real processes.

**How it showed.** A member that had several decrees to catch up on had the stub, and none of the file, after 150 s on a live link.

**Cause.** A post's first keys signed with no certificate. The charter overtook the announcement and was dropped as false, and it is offered once in a meeting.

**Fix.** Every charter has its issuer's certificate (`keyring/src/objects.rs`). Release 0.5.0 reads that.

**Test.** `crates/node/src/tests/late_announcements.rs`: `a_new_posts_charter_can_be_checked_before_its_announcement`.

**Cost.** About 100 bytes for each charter, on each link and disk.
