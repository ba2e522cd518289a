# A cell that listed several nodes was read as one

Found by the tester of the operator's tools, a model, by reading.

**How it showed.** `"101,102,103"` in a node list enrolled node 101102103, and `301 302` in a flight plan went to carrier 301302.

**Cause.** Node numbers were read as any whole number, in which commas and spaces group thousands.

**Fix.** In those two tables, a number that also reads as a list is an error. `4,001` cannot be a list, and still counts.

**Test.** `crates/cli/tests/node/procedures.rs`: `a_node_list_loses_no_row_in_silence`.

**Cost.** A spreadsheet that writes node 4162 as `4,162` must be told not to. Workloads are read as before, since their other tables show a wrong number.
