# A stale task ran because a forwarding gateway had been off

**Found by** the tester of the connectors, a model.

**How it showed.** A task of 15 s was given to a drone after 41 s.

**Cause.** Time off counted only for tasks that went straight into this gateway's mesh.

**Fix.** It counts for every task, by the date that most clocks read. A date that no neighbour confirms, or that has gone back, only holds
the task; it is deleted when the date is confirmed or a later task must pass. On arrival a task must be alive by both its age block and its
date. The twins: an exported task was given a day to live, whatever its own lifetime, so an inbox entry now has `lifetime_s`; and a refused
or larger task was overtaken, so tasks from one source to one destination leave one at a time.

**Test.** In `crates/gateway/tests/gateway/`: `tasks.rs`.

**Cost.** In a first run on a link of 1 Mbit/s each task waited for a whole window of a file, and the last for 45 s. So files now wait while
tasks are in line. Each such task still takes a round trip to the peer, and this holds for any forwarded bundle of up to 64 KiB for service
1. A dated task from a source whose clock is slow by more than its lifetime is refused.

**Left.** Tasks that go by way of a second gateway in the same mesh travel as readings, which keep no order. As tasks they would need the
first gateway to be an issuer.
