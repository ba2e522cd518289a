# A sensor with fresh credentials sealed for a revoked key

**Found by** the tester of the fixes to keys, a model, on real processes. The lead was a test that the fix had changed. No release has this bug.

**How it showed.** A sensor was off while its post was rotated, and got fresh credentials afterwards. A new drone took its alert to the quarantine.

**Cause.** [A fix](rotating-two-nodes-stops-their-messages.md) assumed that a disk which had run before had also heard the decrees, and kept it to the post's first key.

**Fix.** A source again makes its tags with the newest key in its credentials. Only after a refusal does it fall back, and no further than the keys that its disk began with (`Keyring::fall_back`). A path that brings a refusal also brings any decrees.

**Rejected.** Falling back to any key would mend a node that is enrolled in mid-rotation too. But whoever had a post's leaked key could then refuse a new node's pieces, and read what it sent next.

**Tests.** `a_node_that_gets_credentials_after_a_rotation_gives_its_mirror_seals_in_force`, and the script of this name.

**Cost, and still open.** A source that gets its credentials before its post waits for one refusal after each start. If no refusal can reach it, its messages wait for the post's credentials, as in 0.5.0. `a_source_that_hears_no_refusal_may_get_new_credentials_before_its_post` is expected to fail. Such a source has the same disk and credentials as the sensor above, so no rule can serve both.
