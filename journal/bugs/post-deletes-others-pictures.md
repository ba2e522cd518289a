# A post deleted files that were not its own

Found by the tester of the operator's tools, a model, by reading.

**How it showed.** Whatever an operator kept in `pictures/` or `layers/` of the post's folder went with the next picture or layer.

**Cause.** To clear what a crash had left, the post deleted every file that it had no row for.

**Fix.** It deletes only its drafts, and files whose names it could have chosen: a message's id, or a layer's hash.

**Test.** `crates/post/src/cupboard.rs`: `only_the_posts_own_files_and_drafts_are_cleared`.

**Cost.** None.
