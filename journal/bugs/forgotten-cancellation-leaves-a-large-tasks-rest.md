# Cancelling a large task by its id alone left its rest stored

**Found by** a tester of the latest fixes, a model.

**Showed as** room that three nodes kept for a task that its device had skipped. Later tasks ran.

**Cause.** An issuer that has lost the task does not know its length, so it closes only the first piece.

**Fix.** Every piece has its message's length under the seal. A device that holds a later piece of a task whose first has expired records the rest as expired too, and its notice frees the other copies.

**Test.** `unused_bookings::cancelling_a_large_task_by_its_id_alone_frees_all_of_it`.

**Cost.** One read of a piece for each unfinished task, when a flow with an expired task changes. If the first piece ended in doubt, the rest still stays for its lifetime.
