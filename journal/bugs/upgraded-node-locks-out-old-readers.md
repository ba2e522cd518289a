# An upgraded node locked out the readers of 0.3.0

- **Found by** the tester of the fixes to keys, a model.
- **How it showed.** `recv` and `reports` of 0.3.0 could not parse a position, and exited.
- **Cause.** See old-client-cannot-read-new-node.md.
- **Fix.** The same.
- **Test.** The same.
- **Cost.** The same.
