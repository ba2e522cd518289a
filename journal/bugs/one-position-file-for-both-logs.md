# One position file served for both logs

**Found by** the tester of the clients, a model.

**Showed as** reports that were acknowledged unprinted, and then a false lost disk.

**Cause.** The same as [for the inbox](reports-position-acknowledges-inbox.md).

**Fix.** The same. The second command now fails, and says why.

**Test.** `positions::a_position_from_the_other_log_or_another_node_is_refused`.

**Cost.** None of its own.
