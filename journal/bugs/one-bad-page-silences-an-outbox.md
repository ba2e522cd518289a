# One bad page silenced an outbox for good

**Found by** the tester of libraries and system calls, a model. The program crashed at each start, and none of 200 saved readings or 3 new alerts
arrived.

**Cause.** Nothing caught SQLite's report of damage.

**Fix.** The outbox rebuilds its file from every page of rows that can be read, and logs that. Each body also has a checksum, since SQLite does not
notice damage inside one. In the script 191 of 200 readings now arrive.

**Tried, and wrong guesses.** Reading row by row through SQLite loses everything below a bad header or root. Reading every page could bring deleted
rows back and send them twice, so free pages are left out, and deleted rows are now overwritten.

**Test.** `test_a_bad_page_takes_only_its_own_rows_and_brings_none_back` and `test_a_long_reading_with_a_bad_page_is_reported_and_not_sent`, in
`clients/python/tests/test_outbox_disks.py`.

**Cost.** Rebuilding needs room for two copies of the file. The table has a new column, which is added to old files.
