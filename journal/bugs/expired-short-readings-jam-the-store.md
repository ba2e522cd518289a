# Expired short readings jammed a source

**Found by** the tester of custody and stores, a model.

**How it showed.** A store of 8-byte readings grew from 80% to 96.5% as they expired. Beside its post it reported nothing, and refused everything for good.

**Cause.** The two notes that replace an expired reading were larger than the reading. The question that would settle them, and its answer, had to fit under 94%.

**Fix.** A short message is padded to the size of those notes when it is accepted. One control message to each destination passes at any level, and one for this node passes through the escape buffer with no reader waiting. Notes now have three depths: bookkeeping stops at the capacity, settling may borrow 1/32 of the cap from the garbage share, and acknowledging has the last of that. A store that 0.3.0 jammed therefore drains.

**Test.** `a_store_full_of_short_readings_that_expire_reports_them_and_takes_more` and `a_store_full_of_short_readings_lets_each_be_cancelled` in `crates/lab/tests/promises/full_stores/draining.rs`. `histories.rs` beside it drains stores that seeded random histories have filled.

**Cost.** A 128 kB store holds 1,073 readings of 8 bytes where it held 1,313, before the outlines that guard against damage took that to 705. Longer readings are not padded.

**What failed.** Settling and acknowledging first shared one depth, and the random histories found a read refused on a full disk. Asking less room for a report then let a result be reported and not recorded as obeyed, so that it came twice. Recording now has the deepest room.
