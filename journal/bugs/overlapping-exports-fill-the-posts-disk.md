# Overlapping exports filled the post's disk

**Found by:** the tester of the libraries, a model.

**How it showed:** SQLite's log passed 70 MB beside a history of 9 MB.

**Cause:** The log begins again only when nobody reads, and somebody always did.

**Fix:** A reader holds the file for one part only. Beyond 8 MiB of log, the writer has readers wait while it empties
the log.

**Test:** The script of this name.

**Cost and limits:** Four parts are read at a time at most.
