# TAK kept the marker of a withdrawn alert

**Found by** a model, by reading. One fire had two markers until the second went stale.

**Cause.** The feed only forgot an alert that had left the picture.

**Fix.** It sends CoT's deletion, `t-x-d-d`, and repeats it like any event until the marker is stale. It never deletes a node's last marker, which a full table may have forgotten.

**Test.** `a_withdrawn_alert_has_its_marker_deleted_until_that_is_stale`. No real TAK client was tried.

**Cost.** Deletions take turns that alerts leave unused. They are kept in memory, so a restart leaves the marker to go stale.
