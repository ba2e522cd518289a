# Healthy nodes report an ageing backlog

Found by the tester of the pilot deployment, a model.

**How it showed.** `oldest_owed_seconds` grew for good at a post whose reports nobody read, and at its neighbour.

**Cause.** The second copy of unread reports is a control message that is left unanswered on purpose.

**Fix.** That age, and the backlog in a node's health, leave control messages out. The cost is that a task's result or a cancellation that is stuck shows only among the counts of `status`.

**Test.** `second_copies_of_unread_reports_are_no_backlog`.
