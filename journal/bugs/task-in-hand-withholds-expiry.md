# One task in hand withheld `expired` for every later one

**Found by** the tester of the record, a model, with no fault.

**Showed as** only `overdue` for a task that had expired unread, for as long as the application worked on an earlier one past its lifetime.

**Cause.** The device would not obey a question until every entry in it had ended, and only the application can end one that it was served. The source asks one question at a time.

**Fix.** The device applies the whole question, answers what it can, and counts it as obeyed. An entry in hand is told of when it is acknowledged.

**Test.** `questions::a_task_in_hand_does_not_hold_back_the_expiry_of_the_next`.

**Cost.** While an overdue task is in hand, its source repeats the question, in the end every 11 minutes.
