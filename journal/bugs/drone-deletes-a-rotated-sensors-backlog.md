# A drone deleted the last copy of a rotated sensor's backlog

Found by the tester of the operator's tools, a model, with real processes. The post knew the source, and lacked only the announcement of its new keys.

It has the cause, the fix and the test of drone-deletes-a-new-sensors-backlog.md.
