# A link whose loss changed was never 60 s old

- **Found by** the tester of the links, a model.
- **How it showed.** With loss moving between 0 and 1%, 815 late readings passed.
- **Cause.** Each change starts a new row of contacts, and each row was trimmed by 2 s at both ends.
- **Fix.** Rows that touch are joined first, for paths and for the time to make a second copy.
- **Test.** `a_link_whose_loss_changes…` in crates/lab/tests/promises/checker.rs.
- **Cost.** A sort of the contacts.
