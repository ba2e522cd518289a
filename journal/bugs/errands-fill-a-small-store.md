# The errands of MQTT tasks filled a small store

**Found by** the tester of [the fix that bred it](post-restored-from-mid-batch-sends-a-task-twice.md), a model. Bursts of MQTT tasks with a day to live were overtaken by another sender's. After about 1,100, a device of 128 kB took no task and refused readings.

**Cause.** A device kept a note of each errand for its task's lifetime. That was made for a few held tasks, and only the notes of ended ones had a bound.

**Fix.** The errand of a booking begins with a mark. A device keeps only the latest of those, one for each 2 kB of its store and at most 4,096, and none beyond its task's lifetime. They no longer count among the 32 ended errands, where they would have pushed out those of held tasks.

**Test.** The script of this name.

**Cost.** A copy's task runs twice after all if its device has had that many rebooked tasks in between. That is [at least 64](small-store-runs-a-copys-batch-twice.md).

**Left, by reading.** A device that still runs 0.5.0 keeps every such note until its task's lifetime ends.
