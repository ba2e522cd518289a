# A damaged history gave wrong exports

**Found by:** the tester of the libraries, a model.

**How it showed:** Rows were missing, or 21.5 became 72.7, with status 200.

**Cause:** Nothing had a checksum.

**Fix:** Each node's hour keeps the sum of its readings' checksums, and one of its summaries. A checksum in each row
would not show a missing row.

**Test:** The script of this name, `damage_is_never_read_as_data_and_costs_no_other_node_its_history` and
`a_history_without_checksums_opens_whole_and_goes_on`.

**Cost and limits:** One more update for each reading, and single readings are read twice. Not checked are what 0.5.0
wrote, the readings of the hour that the cap is deleting, and the loss of a whole row of an hour that has no single
readings left.
