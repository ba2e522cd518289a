# A post's folder that could not be opened stopped the whole node

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** Root restored the folder with `cp -r`. `check` passed, and the node then exited at each start, so it forwarded nothing.

**Cause.** The node went on without the folder only after a fault of the disk, and took any other error for a mistake in the settings. `check` looked at the folder, but not at its files.

**Fix.** The node goes on after any failure to open the folder's store, and `status` names it. `check` reads that store, as it does the node's.

**Test.** `crates/cli/tests/node/cards.rs`: `a_post_whose_folder_is_restored_wrongly…`. It uses a segment of an unknown format, since a test cannot count on another user. The tester's script, with root's files, failed before and passes now.

**Cost.** `check` takes longer on a post.
