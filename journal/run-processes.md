# Starting, faulting and ending thousands of processes

## Leaving nothing behind, even after SIGKILL

| option | why not, or why |
| --- | --- |
| `PR_SET_PDEATHSIG` before `exec` | needs `unsafe` and a real `fork` of the runner for each node, and fires when the spawning *thread* ends |
| the node exits when its standard input closes | a paused node never notices, and it is test code in the product |
| a PID namespace | needs privileges |
| one process group, led by a shell that waits on a pipe from the runner | chosen: one line of `sh`, and it ends paused nodes and removes the folders too |

The shell ignores SIGHUP, because the kernel sends it to an orphaned group that has a stopped member, which is just the
case of a runner killed during a `pause` fault.

## One code path for one machine or many

The emulator is also the meeting point: shares join it, learn its clock from the quickest of 16 round trips, wait for a
common time 0, and hand in their logs. A run on one machine is a single share that starts its own emulator, so the
path for several machines is exercised by every run. Every share gets the merged log back, so no files need gathering.

## The clock fault

Time namespaces do not move the wall clock, and `libfaketime` would be a dependency that also has to be kept off the
monotonic clock. The node instead adds an offset from a file, read at start and on SIGUSR1. SIGUSR1 kills a process that
has not yet installed its handler, so the runner first waits for the bit in `SigCgt`.

## Power cuts bite only on a busy node

| run | cuts | unsynced writes at the cuts | lost or torn | verdict on what was accepted |
| --- | --- | --- | --- | --- |
| `chaos`, seed 1 | 54 | 0 | 0 | kept |
| four lone sensors, 500 readings a second each | 40 | 18 | 15 | all 60,000 kept |
| one lone sensor, with the commit's sync removed on purpose | 6 | 1,775 | 1,354 | all 3,000 lost |

A node syncs right after it writes, so a cut at a scripted time nearly always finds nothing in between. Delaying the cut
until a write was under way would have bent the workload's times, so the run prints these counts instead. The third row is
the test `power_cuts_under_load_lose_nothing_that_was_accepted`, which shows that a missing sync cannot hide.

## What went wrong

Enrolling and starting each node in one parallel step failed in two of three 1,000-node starts with "another process has
the store open". A child that one thread is spawning holds a copy of every descriptor until its `exec`, including the one
with which another thread had just locked a data folder. The store now unlocks explicitly instead of by closing, and all
nodes are enrolled before any starts.
