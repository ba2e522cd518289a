# `embermesh-adopt /etc/embermesh` deleted the only credentials

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** They were copied onto themselves, and the original was removed.

**Cause.** The script did not check that the two differed, or whose the new credentials were.

**Fix.** It refuses the machine's own folders, checks the credentials against the store before it replaces any, and takes the data folder from the settings.

**Test.** `crates/cli/tests/node/procedures.rs`: `adopting_the_wrong_folder_leaves_the_credentials_alone`.

**Cost.** The settings must be good before the credentials are placed.
