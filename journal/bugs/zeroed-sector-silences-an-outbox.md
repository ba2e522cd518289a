# One zeroed sector silenced an `Outbox`

**Found by** the tester of the clients, a model. `send` and `alert` returned True, and nothing left.

**Cause.** SQLite reads zeroed cells as rows of NULLs, with no error, and the thread that hands messages over died of them.

**Fix.** Such a row counts as damage, and the file is rebuilt without it. Deleting only that row would not do, since its number, zero, misleads the search for its neighbours.

**Test.** `test_a_bad_sector_takes_no_more_than_its_page`, which spoils each sector in turn.

**Cost.** One more scan of the table in each round of handing over.
