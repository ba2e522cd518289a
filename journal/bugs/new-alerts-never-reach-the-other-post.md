# New alerts never reached the other post

**Found by:** the tester of stress, a model.

**How it showed:** With 10,000 old alerts, a neighbour showed 10 of 25 fires.

**Cause:** The ledger and the table of alerts dropped different ones.

**Fix:** The ledger drops what the table drops. Its own bound is doubled, and is only a backstop.

**Test:** The script of this name, and `a_post_whose_table_is_full_tells_of_every_new_alert`.

**Cost and limits:** None is known.
