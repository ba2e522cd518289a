# After nine starts of a post, a carried task did not run

**Found by** the tester of order, doubt and clocks, a model.

**Showed as** a whole task with no predecessor, which waited for its issuer's word with no path back.

**Cause.** A task named only the last eight starts that had tasked any device.

**Fix.** An issuer keeps, for each device, the last three starts that tasked it. The latest with a receipt is never dropped, since the tasks of the others may not arrive. A task names those first. The note also says how far each start had numbered, which lets the issuer say that a stale copy is over.

**Test.** `holdups::a_task_needs_no_round_trip_however_often_its_issuer_has_restarted`.

**Cost.** A small note is rewritten with each task. A store keeps one for each 8 KiB of its size. A device beyond that, or last tasked by 0.3.0, may still have to ask.
