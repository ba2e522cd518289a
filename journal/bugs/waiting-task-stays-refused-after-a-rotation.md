# A waiting task stayed refused after a rotation

**Found by** the tester of the operator's tools, a model. A task that fell due between a member's revocation and its announcement was refused at every
repeat.

**Cause.** A member's stage only moves forward, and `Revoked` was final.

**Fix.** The node forgets the refusal when the post names the member again and the member has keys.

**Test.** `a_held_task_that_was_refused_between_the_decrees_of_a_rotation_can_be_repeated`.

**Cost.** None is known.
