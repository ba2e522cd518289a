# An export put readings in the wrong step

**Found by** the tester of the clients and posts, a model. With `--step 90m`, 8 of 8 rows were wrong.

**Cause.** An hour's summary was used for every step of an hour or more.

**Fix.** It is used only for steps of whole hours, or where the single readings are gone.

**Test.** The script of this name.

**Cost.** Such an export reads the single readings.
