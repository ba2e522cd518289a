# A waiting task stayed refused after a rotation

**Found by** the tester of the operator's tools, a model. A task that fell due between a member's revocation and its announcement was refused at every
repeat.

**Cause.** A member's stage only moves forward, and `Revoked` was final.

**Fix.** The node forgets the refusal when the post names the member again and the member has keys.

**Test.** `a_held_task_that_was_refused_between_the_decrees_of_a_rotation_can_be_repeated`.

**Cost.** None is known.

## It needed no repeat

The next tester of the operator's tools, a model, showed that this left an accepted task unsent unless somebody repeated the order (`leak-rotation-refuses-a-held-task.py`).
The node now has no such refusal, and so no rule to forget one. The task stays due until the member has keys or the lifetime ends, so a member that is revoked for good is shown as `held` until then.
The test is now `a_held_task_that_falls_due_between_the_decrees_of_a_rotation_is_sent_after_them`.
