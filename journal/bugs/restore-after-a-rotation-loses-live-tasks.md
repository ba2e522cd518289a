# A restore after a rotation lost live tasks

Found by the tester of the operator's tools, a model, with real processes. A restored device never ran the unread tasks of a post that had been rotated since the backup.

It has the cause, the fix and the test of restore-after-a-rotation-strands-live-messages.md.
