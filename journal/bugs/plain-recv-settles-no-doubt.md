# A plain `recv` settles no doubt about what it never had

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A device that was read only with `recv --wait` got an empty data folder. A task from before was `in_doubt`, and a newer one waited
  behind it, though the record was whole and the manual said that it settles doubts.
- **Cause.** A plain `recv` gives way to any application unasked, so its record says only what it had, and not what nobody had.
- **Why the code stays.** Take two runs. In one, an application read the inbox between two uses of `recv`, and ran the task. In the other nobody did.
  Only the lost disk knew which. The record and the new node are the same in both, so releasing the task in the second runs it twice in the first.
- **Fix.** The manual now says that a device which is read with `recv` needs `--position`, which gives way to nobody.
