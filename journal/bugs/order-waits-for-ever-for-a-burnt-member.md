# Order waits for ever for a burnt member

**Found by** the tester of the manual, a model.

**How it showed.** `group state --wait` never returned if a member had burnt.

**Cause.** Such a member stays `overdue`, which counts as waiting.

**Fix.** The command fails once every open member has been `overdue` for 30 s. Ending at once would have failed an order whose last receipt was on its way. The states are unchanged, since they were true.

**Test.** `test_a_wait_ends_after_the_lifetime_although_a_member_never_answers` in `tests/post/test_groups.py`, and the script of this name.
