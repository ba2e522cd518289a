# An inbox that was read one entry at a time stuck for good

**Found by** the tester of task order, a model.

**Showed as** empty pages with the same `next`, and 19 entries unread, after a lost disk.

**Cause.** Entries that the record had settled are not shown, but they counted toward the page's size, and nothing moved the position past them.

**Fix.** A page of nothing but such entries is returned at once, with its `next` past them.

**Test.** `stale_entries::entries_that_are_never_shown_do_not_fill_a_small_page`. It costs an empty page for each such run.
