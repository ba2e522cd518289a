# After damage to a tombstone, `overdue` followed `delivered`

**Found** by the tester of custody, a model.

Its cause, fix and test are those of [damaged-tombstone-skips-live-tasks](damaged-tombstone-skips-live-tasks.md).
