# A replaced device that was read once in each start never passed a missing task

**Found by** the tester of the fixes to task order, a model, by reading.

**Showed as** tasks that waited behind a missing one past its lifetime, however long after the device's loss.

**Cause.** After a loss, a device passes nothing until its application can have presented a record, which takes a second read. It did so even for a task that is newer than the loss, of which no record can know.

**Fix.** It waits only if a lost disk may have run the task.

**Test.** `served::a_replaced_device_that_is_read_once_in_each_start_passes_a_missing_task_from_after_its_loss`.

**Cost.** None.
