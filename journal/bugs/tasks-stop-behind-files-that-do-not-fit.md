# Tasks waited behind a page of messages that their application could not take

**Found by** the tester of the clients, a model. One file did not fit on the program's disk, 40 files of 60 kB or 1,100 readings followed, and then no task ran.

**Cause.** The node serves at most one page beyond the owner's position, and `/v1/inbox/tasks` lists only what has been served.

**Wrong guess.** We took this for a limit that the MQTT bridge and the gateway share, and planned to serve a task out of its turn. Both had a way already: they watch, and present a position that says how far they have seen. Only the Rust client could make such a position.

**Fix.** A read takes `seen`, and the node makes that position. `run_tasks` gives it for each task that its watch shows, and then runs what `/v1/inbox/tasks` lists.

**Bred.** It first claimed all the tasks of a view at once. One that was cancelled while an earlier one ran then ended `in_doubt`, as the tester of this fix, a model, showed (`unstarted-task-beyond-a-page-is-not-expired.py`).
It now claims one at a time, and acknowledges what the watch shows as skipped.

| other option | why not |
| --- | --- |
| Read pages of 10,000 entries | It only moves the limit, and 2 MiB of bodies still end a page. |
| Run a task that was only watched | The node would not know that it had been served, and could report it `expired`. |

**Test.** The script of this name, with files and with `MANY=1`.

**Cost.** The messages before such a task count as served, so those that end unsaved are reported `in_doubt`. By reading, one that ends beyond the first page stays `overdue` until a page reaches it.
