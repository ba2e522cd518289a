# A source encrypted for a device's keys although it knew of their revocation

**Cause.** A source that had any certificate of its destination used that, and fell back to a revoked one if it had no other. Only a source with no certificate used identity keys, which skip revoked generations. So a truck, which has the whole roster, gave a device's captor the key.

**Fix.** A source that has identity keys uses them whenever it has no certificate in force (`keyring/src/bodies.rs`). The successor can read that at once.

**Test.** `a_source_that_has_only_a_devices_revoked_certificate_encrypts_for_its_successor`.

**Left.** A post, and any node of an older fleet, still encrypts readings and files for the revoked keys until the successor is announced. The captor is shut out of every link, so it needs a copy from a relay that it also holds, or that has missed the revocation. `docs/security.md` says so.
