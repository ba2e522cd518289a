# A post called an unannounced successor's messages forged

Found by the tester of the keys, a model, with real processes.

**How it showed.** Before `announce-3-1` was published, the post warned only of forged items, and `unannounced_sources` stayed 0.

**Cause.** The post asked whether it knew any keys of the source, and revoked ones counted. A rotated node met the same.

**Fix.** A source names the generations of a tag unless both are the first, and the post looks for that generation (`keyring/src/missing.rs`). The warning ends with the announcement.

**Test.** `crates/node/src/tests/late_announcements.rs`: `nobody_is_accused_while_a_source_waits_for_its_announcement`.

**Cost.** A few bytes on each tagged piece, from a rotation on. They were already paid from its revocation on. A captor can have its forgeries shown as unannounced, as it always could in a stranger's name.

**Left as it is.** A checkup names no generation, so one that a rotated node signs before its announcement is still counted among the rejected items. So is the first tag of a rotated node that runs 0.5.0, though the piece is kept. A post that lacks the newest joint key no longer counts forged items, but has no warning of its own. Only the sources' `status` shows the refusal.
