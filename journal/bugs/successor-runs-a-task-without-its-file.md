# A successor ran a waiting task without its file

**Found by** the second tester of the posts' fixes, a model, on real processes and from an earlier lead.

**How it showed.** A member got a file and was replaced. A task that was then ordered to follow that file ran on the successor, which never had the file. Release 0.5.0 does the same.
Its twins are a wiped disk, and one that is restored from before the file.

**Cause.** The receipt for a file names a node's number, and not its disk.

**Fix.** Every waiting task names its file. The member gives it an entry only if its ledger or its application's record has that file. Otherwise the task expires at once.
Keeping it in doubt was rejected without a trial, since "evacuate" would wait behind it.

A ledger keeps only four stretches of deliveries below its floor. Beyond those, a member that has lost a disk goes by its list of 32 files and by the flow's milestone.
My first design added a list of its own, because I took the floor to forget every delivery.

**Tests.** `it_expires_on_a_member_whose_file_went_with_its_disk` and the two after it in `crates/lab/tests/promises/held_tasks.rs`, and `test_a_successor_runs_no_task_without_its_file`.

**Cost.** Each such task is about a dozen bytes longer. It also expires where the application has kept the file but keeps no record. So it does on a node that once lost a disk, had the file under 0.5.0, and has had four more since.
A member of 0.5.0 ignores the mark.
