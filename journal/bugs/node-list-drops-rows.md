# `enrol --list` left out rows in silence

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** Rows whose first cell was a name such as `#1 Ridge` were not enrolled.

**Cause.** Any row that began with `#` and a digit was a comment.

**Fix.** A row whose required cells are all there is no comment. In a node list, `#7` as a number is an error. So is a cell that runs on into lines that read as rows, which is what an unclosed quote does. A header may end in `?`, `:` or `*`.

**Test.** `crates/cli/tests/node/procedures.rs`: `a_node_list_loses_no_row_in_silence`.

**Cost.** A row of a node list can no longer be commented out.
