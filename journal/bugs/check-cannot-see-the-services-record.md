# `check` could not see the service's record

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** With the store moved aside, `check` in a shell said "is good", and the node then refused everything.
- **Cause.** The service keeps the record in `STATE_DIRECTORY`. A shell has no such variable, and looked beside the credentials.
- **Fix.** The service leaves a symbolic link to its record beside the credentials. The package's sandbox forbids that, so the package's state folder is looked in too. A node or gateway that is run by hand uses the same record.
- **Test.** `crates/cli/tests/node/cards.rs`. It sets the variable itself, with no systemd.
- **Cost.** None. A unit of the operator's own that has another state folder, and cannot write beside its credentials, still needs the variable set for `check`.
