# A task that found no room waited in silence

**Found by** the fault search, in seeds 850009584, 853002484, 853005602 and 853019970.

**How it showed.** A device of 128 kB never ran a task of 42 kB, and its issuer was told of nothing to cancel.

**Cause.** A task leaves room for the largest one that it waits for, so this one was refused. What it waited for could never come: part of a task whose issuer had lost its disk, or a task in doubt that had no room either.
A device named only what held up the tasks in its store.

**Fix.** A device remembers each issuer's first task that it refused, and names that one's missing predecessors too (`inbox/blockers.rs`). Cancelling them frees their room, and puts the task in turn.

**Test.** `a_task_that_finds_no_room_names_the_one_that_it_waits_for`, in `crates/lab/tests/promises/full_stores/passing_over.rs`.

**Cost.** One list of predecessors in memory for each issuer that is being refused.

Evicting the part was rejected: the device has custody of it, and cannot tell a source that is lost from a carrier that is late. So part of a file that nobody will finish still stays for its lifetime.
