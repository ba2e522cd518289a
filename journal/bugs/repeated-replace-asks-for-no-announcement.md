# A repeated `enrol --replace` did not say that the successor must be announced

Found by the tester of the last fixes, a model, by reading.

**How it showed.** If the first try was cut short after it had saved the list, neither try named the announcement. Posts then refuse the successor's readings.

**Cause.** The announcement was named only by the call that changed the list.

**Fix.** `--replace` names it whenever the node's keys are not its first.

**Test.** `crates/cli/tests/node/procedures.rs`: `credentials_from_after_a_revocation_carry_it_and_no_successor_until_there_is_one`.

**Cost.** None.
