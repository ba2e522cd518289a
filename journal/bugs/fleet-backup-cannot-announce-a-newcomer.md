# A fleet that was restored from its backup could not announce a newcomer

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** No command wrote the announcement again, and the newcomer's reading never came.
- **Cause.** The manual left `decrees` out of the backup, and `enrol --replace` wrote none for a first key.
- **Fix.** `enrol --replace` always writes it, and the manual's backup includes the folder.
- **Test.** `the_announcement_of_a_first_key_can_be_written_again`, in `crates/cli/tests/node/enrolment.rs`.
- **Cost.** None.
