# A new task passed one that its device had seen listed

**Found by** the reviewer of correctness, a model, by reading.

**Showed as** a live task that never ran. Its issuer lost it along with the next, which reached the device, waited for it and expired there. The replaced issuer's first task then ran at once.

**Cause.** The device knew of the missing task only through the list in the second one, and that went with it.

**Fix.** When a task arrives, the device notes the live ones that it lists and that are missing (`inbox/listed.rs`). A task from a start that the lister did not know waits for them as if it had listed them itself.
So they are named, can be cancelled, and become `skipped` at their end, all by the code that was there. Once one arrives it speaks for itself, or two tasks could wait for each other.

Keeping the expired task was weighed, and needs no note. But a cancellation drops it too, and it may be 64 KiB.

**Test.** `holdups::a_new_task_waits_for_one_that_its_device_has_only_seen_listed`.

**Cost.** Note 83, written only when a task arrives ahead of an earlier one, with up to 32 runs for each issuer. If the device had lost its own disk before it saw the list,
it still takes the issuer's silence about such a task for knowledge of its outcome.
