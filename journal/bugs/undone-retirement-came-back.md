# A node that was put back in service stayed out of orders

**Found by:** the tester of the operator's tools, a model.

**How it showed:** Two parted posts retired a node, and one undid that. When they met, both retired it again. And a group that was set from a range lost its retired
members for good.

**Cause:** A retirement travels as a rule, and a rule that loses a clash is kept. `group set` expanded a range by a call that leaves out the retired.

**Fix:** The later word on a retirement stands. That call takes `with_retired`.

**Test:** `an_undoing_outlasts_an_earlier_retirement_at_another_post` in `share/mirror.rs`, and `tests/post/test_backups.py`.

**Cost:** None. A post that still runs 0.7.0 can bring such a retirement back.
