# A damaged last piece made a source delete the whole file

**Found** by the tester of custody, a model.

Its cause, fix and test are those of [damaged-message-gets-no-report](damaged-message-gets-no-report.md).
