# Messages to many destinations ran a node out of memory

**Found by** the tester of custody and stores, a model.

**How it showed.** One reading for each of 31,454 nodes aborted a process with 64 MiB.

**Cause.** The memory budget counted messages but not flows.

**Fix.** Each flow, own or relayed, is charged 2 KiB.

**Test.** `each_destination_counts_against_the_memory` in `crates/lab/tests/promises/full_stores/draining.rs`.

**Cost.** That node now takes 7,489 such readings.
