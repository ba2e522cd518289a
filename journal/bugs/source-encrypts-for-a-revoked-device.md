# A source encrypted for a device's keys although it knew of their revocation

**Cause.** A source that had any certificate of its destination used that, and fell back to a revoked one if it had no other. Only a source with no certificate used identity keys, which skip revoked generations. So a truck, which has the whole roster, gave a device's captor the key.

**Fix.** A source that has identity keys uses them whenever it has no certificate in force (`keyring/src/bodies.rs`). The successor can read that at once.

A post does the same. Readings and files for a revoked post are signed in place of tagged meanwhile, since a tag needs the post's certificate. That adds a signature and a certificate to each, until the successor is announced.

**Test.** `a_source_that_has_only_a_revoked_certificate_encrypts_for_the_successor`.

**Left.** A node of an older fleet has no identity keys, and the posts' joint key has no number. Alerts and control messages for a revoked post keep their tags. Refusing all these as `awaiting_key` was not built: a rotation whose revocation is heard before its announcement would then refuse a fire's readings. The captor is shut out of every link, so it needs a copy from a relay that it also holds, or that has missed the revocation. `docs/security.md` says so.
