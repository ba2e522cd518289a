# A lowered cap filled the disk

**Found by:** the tester of the libraries, a model.

**How it showed:** No new reading was kept, and the disk fell to 0 bytes free.

**Cause:** All that was over the cap was deleted in one transaction, whose log is as large.

**Fix:** A write shrinks the history by 1 MiB at most.

**Test:** The script of this name.

**Cost and limits:** A much lower cap takes hours to reach. The file does not grow meanwhile.
