# A file `lost` under a mount started the node on the bare mount point

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A successor's card was late. The node accepted readings onto the mount point, and then refused the card.

**Cause.** `lost` was honoured before any check, however old it was.

**Fix.** It counts only if it is no older than the node's record of its last opening. If the clock is behind that record, no new file could be newer, so one that is not in the future still counts, unless a mount is missing.

**Test.** `crates/store/src/disk/site.rs`: `only_a_file_lost_from_after_the_last_opening_gives_the_store_up`.

**Cost.** To give up a store where an old `lost` lies, `touch` it.
