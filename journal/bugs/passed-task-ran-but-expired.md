# A task that had passed a waiting entry, and ran, was reported `expired` after a crash

**Found by** the tester of the connectors, a model.

**Showed as** `expired` for a task that the MQTT consumer had, after a kill of the post and a restart past its lifetime. Release 0.3.0 does the same.

**Cause.** An owner that acts on what it has only watched first presents a position that says so. That raised the mark of what was served, but the reply did not wait for a sync, and none was asked for.

**Fix.** The reply waits for the sync whenever such a position moves the mark.

**Test.** `served::what_the_owner_has_seen_by_watching_does_not_expire_after_a_crash`.

**Cost.** One commit for each such read.
