# Wide readings froze the post

**Found by:** the tester of stress, a model.

**How it showed:** Two readings with 7,500 fields and a position stopped the node for 35 s.

**Cause:** The search for a hemisphere scanned all fields once for each field.

**Fix:** It is done once. Its twin, which split a position at every separator, tries the first 32.

**Test:** The script of this name.

**Cost and limits:** None is known.
