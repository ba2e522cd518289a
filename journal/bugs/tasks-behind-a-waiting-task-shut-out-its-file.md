# The tasks behind a waiting task shut out its file

**Found by** the tester of the core, a model.

**How it showed.** A member with 1 MiB took 500 tasks that stood behind one that waited for a file of 580 kB. The file no longer fitted, and nothing ever ran.

**Cause.** A task left room for the tasks that it waits for, but not for the file that one of those waits for.

**Fix.** A member notes the first task of each flow whose file has yet to come. The tasks that list it may take a sixteenth of the store, which leaves room for the largest file. The rest stay
with their senders. Putting the file's size into the mark would be more exact, but issuers of 0.7.0 do not send it.

Two cases are left. Later tasks that arrive before the waiting one cannot be told from others. And the waiting task itself is always taken, so one of 64 KiB can shut out the largest file
from a store of under 1 MB. The issuer's status names the task in the first, and cancelling it frees the rest.

**Test.** `waiting_tasks::the_tasks_behind_it_leave_room_for_its_file`, and the script of this name. `so_does_a_long_task_itself` and `so_do_later_tasks_that_arrive_before_it` are expected to fail.

**Cost.** A carrier that brings more such tasks than the share, and not the file, must come again.
