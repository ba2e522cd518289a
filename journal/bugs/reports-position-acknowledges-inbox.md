# A position of the reports acknowledged inbox entries

**Found by** the tester of order, doubt and clocks, a model.

**Showed as** alerts that were reported `delivered` and never served, after one read with the wrong position.

**Cause.** A position named neither its log nor its node.

**Fix.** It names both, and any other log refuses it as `wrong_position`, before the read changes anything.

**Test.** `positions::a_position_from_the_other_log_or_another_node_is_refused`.

**Cost.** A position that an earlier release handed out is still taken by either log, until the next page replaces it.
