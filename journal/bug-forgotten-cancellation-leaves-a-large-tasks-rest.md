# Open: cancelling a large task by its id alone leaves its rest stored

**Found by** a tester of this round's fixes, a model.

**Shows as** room that three nodes keep for a task that its device has skipped. Later tasks run.

**Cause.** An issuer that has lost the task does not know its length, so it closes only the first piece.

**Not attempted**, for want of time.

**Test.** `unused_bookings::cancelling_a_large_task_by_its_id_alone_frees_all_of_it`, which is expected to fail.
