# After going back to 0.3.0, the position was refused

- **Found by** the tester of the fixes to order and reports, a model.
- **How it showed.** Every read got 400, and dropping the position ran a task twice.
- **Cause.** As in old-client-cannot-read-new-node.md.
- **Fix.** The same.
- **Test.** The same.
- **Cost.** None.
