# A quoted number raised no alert

**Found by:** the tester of faults known from other projects, a model.

**How it showed:** `"temp_c": "95.20"` gave no alert and no word.

**Cause:** Text was dropped, and a rule passed over a field that it lacked.

**Fix:** Text that is a number counts. Any reading that names a rule's field without a readable number is counted and
shown.

**Test:** The script of this name, and `numbers_are_read_as_devices_write_them`.

**Cost and limits:** A quoted serial number now counts as a field of the history.
