# A long row failed the post's folder

**Found by** the tester of peaks, a model.

**How it showed.** An order over MQTT to 9,000 members was refused as a failure of the disk, and so was every other order for 10 s.

**Cause.** The shelf made one record of each row, and a record has at most 1 MiB. That order's row names each member's booking. A large request that
waits for its answer could pass the bound too.

**Fix.** The shelf cuts any long row into records, and joins them when it opens. A row that has lost a part is left out, as a damaged row is.

**Test.** `a_row_of_any_length_comes_back_whole_or_not_at_all` and `peaks/large-order-over-mqtt-fails-the-posts-folder.py`.

**Cost.** A new kind of record, for rows that could not be saved before. Other rows are stored as they were.
