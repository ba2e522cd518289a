# The history stopped taking new fields

**Found by:** the tester of stress, a model.

**How it showed:** After 100,000 names, `temp_c` had no history.

**Cause:** The bound on names in memory was also the bound on names in the file.

**Fix:** Memory holds only a cache.

**Test:** The script of this name, and `a_new_field_is_kept_however_many_names_there_are`.

**Cost and limits:** Names are still never deleted, and count toward the cap.
