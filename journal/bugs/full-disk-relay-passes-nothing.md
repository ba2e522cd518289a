# A node on a full disk forwarded nothing and got no task

**Found by** the tester of the fixes to stores, a model.

**How it showed.** Another program filled a truck's disk. No reading, alert or task passed it in 100 s, though its reserve was untouched.

**Cause.** A piece that passes through memory has a placeholder in the store. It was admitted as bookkeeping, which may use the reserve, but written as a message, which may not.

**Fix.** A placeholder is written as bookkeeping.

**Test.** `a_relay_on_a_full_disk_or_over_its_cap_still_forwards_and_delivers` in `crates/lab/tests/promises/full_stores/draining.rs`.

**Cost.** Placeholders use some of the reserve's share for bookkeeping while their pieces pass.
