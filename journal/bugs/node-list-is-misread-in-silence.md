# A node list lost the rows above its header, and a column `Issuer (yes/no)`

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A sheet that was sorted with its header enrolled two of five nodes. A post that was marked `no` could issue tasks.
- **Cause.** Rows above the header passed for titles, and the column for one of no concern.
- **Fix.** In every table, a row above the header is an error if it has numbers just where the first row below has. A column whose name only contains
  `issuer` is an error too.
- **Test.** `a_mistake_in_a_list_is_named_by_line_and_enrols_nobody`, in `crates/cli/tests/node/enrolment.rs`.
- **Cost.** A title such as `2027,Fleet` is refused, with its line.
