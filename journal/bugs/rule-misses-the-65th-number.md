# A rule missed the 65th number

**Found by:** the tester of faults known from other projects, a model.

**How it showed:** `temp_c` after 64 pixels raised no alert.

**Cause:** The history's limit was applied while parsing.

**Fix:** Only the history applies it.

**Test:** The script of this name.

**Cost and limits:** All fields of a reading are parsed.
