# A rotation stranded an unread file beyond a drone

**Found by** the tester of the operator's tools, a model. It was a regression since 0.5.0.

**How it showed.** A file lay unread at its post when the post's keys were revoked, and went to the quarantine. Its source gave it to no drone for ten minutes, so one with a short lifetime expired.

**Cause.** The source and the relays went on believing the post's word that it had the pieces.

**Fix.** A revocation of either end's keys ends that belief, as ten minutes of silence do.

**Test.** The script of this name, which fails on 60e85672.

**Cost.** A file that had arrived under the new keys may be carried once more.
