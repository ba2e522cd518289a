# One waiting alert kept a leaf's empty store full

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** A store that had been full refused all readings while one alert waited, although 95% of it had expired.

**Cause.** The log compacted for a reading only while no more pages were laden than readings may take, and the alert's page was one more.

**Fix.** Pages are counted by the first tier in them. A reading may go wherever it adds no page to a tier that is at its limit. Results, decrees and keys can no longer take the alerts' page.

**Test.** `flash::a_store_that_was_full_takes_readings_again_while_an_alert_waits`, and the script of this name.

**Cost.** None. The rule for scattered pages is gone.
