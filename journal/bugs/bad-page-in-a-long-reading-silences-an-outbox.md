# A bad page at the end of a long reading still silenced an outbox

**Found by** a tester of the fixes, a model, on real processes. Neither the reading behind it nor an alert was sent.

**Cause.** SQLite does not notice such damage. Bytes of 0xFF made the row's text fail each query. Zeros in a row of 0.5.0, which has no checksum,
ended the thread that parsed its date.

**Fix.** Text is decoded leniently, and a row with no sound date counts as damaged.

**Test.** `test_a_bad_page_at_the_end_of_a_long_reading_holds_up_nothing`, in `clients/python/tests/test_outbox_disks.py`.

**Cost.** None.
