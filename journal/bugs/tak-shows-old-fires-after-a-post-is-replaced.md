# TAK showed old fires after a post was replaced

**Found by:** the tester of applications, a model.

**How it showed:** An acknowledged, stale alert got a fresh marker.

**Cause:** An adopted alert counted as having arrived now.

**Fix:** It counts as having arrived no later than its acknowledgement, which needs no new field on the wire.

**Test:** The script of this name.

**Cost and limits:** An alert that nobody has acknowledged is still news at a new post.
