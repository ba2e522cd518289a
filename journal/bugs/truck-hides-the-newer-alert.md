# A truck hid the newer alert

**Found by:** the tester of a pilot deployment, a model.

**How it showed:** Of two alerts with the same words, accepted in one second, a truck listed only the older.

**Cause:** An alert's digest left out its `age_s`.

**Fix:** The signature now covers that age, so that a captor cannot make an old alert look new. That mended this too.

**Test:** The script of this name.

**Cost and limits:** None.
