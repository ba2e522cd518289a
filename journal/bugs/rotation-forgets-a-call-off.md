# A post's rotation made members forget its call-offs

**Found by** the tester of the operator's tools, a model. A held task was cancelled and shown as `expired`. The post's keys were rotated, the post was restored, and the task ran.

**Cause.** A member ignored every call-off from before a revocation, so that a captor could not bar later orders.

**Fix.** Such a call-off still bars a task that was already held when it was sent. Having the post tell its members again was rejected, since a restore could come first.

**Test.** `after_its_issuers_rotation_a_call_off_bars_only_an_order_that_was_given_before`, and the script of this name.

**Cost.** A captor's call-off of a task that was held at the time outlasts the revocation. The task is shown as `in_doubt`.
