# A rule missed a large reading

**Found by:** the tester of stress, a model.

**How it showed:** A reading of 70 kB had no alert and no history.

**Cause:** An entry over 64 KiB has no inline body.

**Fix:** The post fetches the first 2 MiB, and parses that on another thread.

**Test:** The script of this name.

**Cost and limits:** A longer reading whose beginning lacks the field is counted as not judged.
