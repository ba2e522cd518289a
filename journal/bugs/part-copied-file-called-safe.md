# A part-copied file was said to have a second copy

**Found** by the tester who checked a record of requests, a model.

Its cause, fix and test are those of [part-copied-file-counts-as-safe](part-copied-file-counts-as-safe.md).
