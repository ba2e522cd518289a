# Credentials written after `revoke` made the node valid again

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A newcomer chose a revoked post as its best, and a post took tasks for a revoked sensor.

**Cause.** `revoke` raised the generation, so every later roster certified a successor that no machine was.

**Fix.** `members.csv` has a column `revoked`, and the generation rises only with `enrol --replace`. So `revoke` can also be repeated. Credentials carry the revocations.

**Test.** `crates/cli/tests/node/procedures.rs`: `credentials_from_after_a_revocation_carry_it_and_no_successor_until_there_is_one`.

**Cost.** A list from 0.3.0 cannot show which nodes were revoked and which rotated. For each one that has no successor, run `revoke` again.
