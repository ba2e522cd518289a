# A successor runs a waiting task without its file

This bug is open.

**Found by** the second tester of the posts' fixes, a model, on real processes and from an earlier lead.

**How it shows.** A member gets a file and is replaced. A task that is then ordered to follow that file runs on the
successor, which never had the file. Repeating the file's command sends nothing. Release 0.5.0 does the same.

There is one new way to it. If the task was refused because the member was revoked, a repeat now sends it, where 0.5.0
left it `refused` for good. That repeat is right for a member that has only new keys.

**Cause.** The receipt for a file names a node's number, and not its disk. The post cannot tell new keys from a successor.

**No fix was tried.** Every waiting task could name its file, as a resumed one does, and a member that has lost a disk since
could skip it in doubt. That would also skip it where the application has kept the file.

**Test.** `test_a_successor_runs_no_task_without_its_file` in `tests/post/test_held_tasks.py` is expected to fail.
