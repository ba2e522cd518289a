# A node that moved to a new fleet obeyed the old fleet's decrees

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A post kept its data folder in a new fleet, and never met the node whose number the old fleet had revoked.

**Cause.** Stored decrees were obeyed without a check of their signature.

**Fix.** Recovery checks each one, and erases those that fail. The list of revoked keys names its fleet.

**Test.** `crates/node/src/tests/decrees.rs`: `a_data_folder_that_moves_to_a_new_fleet_leaves_the_old_decrees_behind`.

**Cost.** One signature check for each stored decree at each start. A start with another fleet's credentials by mistake erases the decrees, and neighbours supply them again.
