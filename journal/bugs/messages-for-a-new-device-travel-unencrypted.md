# Messages for a new device travelled unencrypted

Found by the tester of the store, a model, with real processes.

**How it showed.** A truck tasked a new sensor, and a post sent it a file, before its announcement had reached them. A relay's disk then had the plain text of both.

**Cause.** Sealing fell back to plain text when it found no key.

**Fix.** A node that was given the whole roster refuses a reading, file or task for a node that it does not know, as `awaiting_key`, which may be retried (`keyring/src/missing.rs`). Sealing again had the same fallback, at a truck that had not stored the announcement. Such a piece now stays as it is.

**Test.** `crates/node/src/tests/late_announcements.rs`: `a_post_or_issuer_takes_no_secret_for_a_device_whose_key_it_lacks`.

**Cost.** A truck that is cut off cannot task a new device until it has the announcement, and a mistyped number is refused where it used to expire. Keeping the message at home was the other way, but it would have stayed on one disk.

**A twin** at sensors was [mended later](sensor-sends-plain-text-to-an-unannounced-post.md).
