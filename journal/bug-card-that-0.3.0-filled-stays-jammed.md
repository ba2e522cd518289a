# A card that 0.3.0 had filled stayed jammed after the upgrade

**Found by** the tester of the operator's tools, a model. Of 31,700 live readings, about 1,300 came.

**Cause.** 0.3.0 could leave no free byte and half of the reserve. A step that frees room had to leave five eighths of the full reserve, so no report was written and no piece released.

**Fix.** A store that opens short of its reserve shares out what it has among those steps, down to a quarter of the full one. Other notes get no more than before.

**Test.** `a_store_that_opens_with_half_its_reserve_can_still_free_room`, in `crates/store/tests/store/full_disk.rs`.

**Cost.** Until the reserve is whole again, less of it is left for compaction.
