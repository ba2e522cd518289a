# A decimal comma cut a number short

**Found by:** the tester of faults known from other projects, a model.

**How it showed:** `0,9` was kept as 0.

**Cause:** Text was split at each comma, and JSON kept what came before a flaw.

**Fix:** Digits after a comma belong to the value. `1,013` and `1,2,3` are counted as unreadable, and not guessed at.

**Test:** The script of this name, and `numbers_are_read_as_devices_write_them`.

**Cost and limits:** It bred [a worse bug](column-after-a-comma-hides-a-fire.md).
