# A query beyond a notice's page got no answer

**Found by** the search of leaves with mixed lifetimes, at seed 21000000526.

**How it showed.** A leaf asked its post about delivered readings for ever, and 53 messages had no report.

**Cause.** A ledger with over 128 ranges is published a page at a time, and the page turned only for pieces that a neighbour had offered or sent. A query about others was neither settled nor returned. A node that had lost a notice would meet the same.

**Fix.** Whoever asks about pieces that have ended counts as having them, so the page turns.

**Test.** `leaves::trials::a_backlog_of_mixed_lifetimes_is_delivered_and_reported`.

**Cost.** None.
