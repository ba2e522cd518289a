# Tasks that ran on a leaf got no report after a doubt

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** After one task in doubt and 24 cancelled ones, later tasks ran and were not reported.

**Cause.** Each notice was cut to its lowest 24 ranges.

**Fix.** A notice starts from the task that it is about.

**Test.** `leaves::trials::tasks_are_reported_however_many_gaps_lie_behind_a_doubt`, and the script of this name.

**Cost.** Behind about 160 gaps, an issuer's tasks wait and are named, until the doubt has ended. The old limit was the books' 1,500 bytes, or the heap.
