# A card that 0.3.0 had filled stayed jammed after the upgrade

**Found by** the tester of the operator's tools, a model. Of 31,700 live readings, about 1,300 came.

**Cause.** 0.3.0 could leave no free byte and half of the reserve. A step that frees room had to leave five eighths of the full reserve, so no report was written and no piece released.

**Fix.** A store that opens short of its reserve shares out what it has among those steps, down to a quarter of the full one. Other notes get no more than before.

That alone let only 700 messages go. Each that expired became a note twice its size, up to 4,096 of them, while the room that it freed lay thinly over old segments. So on a full disk they are now folded into
ranges at once. Such a store also begins a new segment, which it can compact without copying old records.

**Test.** `a_store_that_opens_with_half_its_reserve_can_still_free_room`, in `crates/store/tests/store/full_disk.rs`, and `what_expires_on_a_full_disk_is_noted_as_ranges_at_once`, in `crates/lab/tests/promises/full_stores/draining.rs`.

**Cost.** Until the reserve is whole again, less of it is left for compaction.
