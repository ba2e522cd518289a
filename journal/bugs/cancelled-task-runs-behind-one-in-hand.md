# A cancelled task ran behind one that was in hand

**Found by** the tester of the record, a model.

**Showed as** a task that was served 95 s after its cancellation had reached the device. The issuer had rebooted alone, so the cancellation shared a question with an earlier task.

**Cause.** The device stopped reading a question at the first task that was in hand.

**Fix and cost.** As for [the withheld expiry](task-in-hand-withholds-expiry.md).

**Test.** `questions::a_cancellation_that_shares_its_question_with_a_task_in_hand_is_obeyed`.
