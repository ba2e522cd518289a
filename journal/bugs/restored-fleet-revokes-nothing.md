# From an old backup, `revoke` shut nobody out and said that it did

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A node was rotated after the backup. From the restored folder, `revoke` and `publish` both said that it was out, and its readings were still delivered.

**Cause.** Generations live only in `members.csv`, and no command knew that its list was behind.

**Fix.** The node that a decree is published at says whether it knows later keys, and `publish` prints that. `revoke --generation` reaches past a stale list. `revoke` names the generation and claims no more. Each change asks for a new backup.

**Test.** `crates/cli/tests/node/procedures.rs`: `a_revocation_from_an_old_backup_does_not_pass_for_a_shutting_out`.

**Cost.** The reply of `/v1/decrees` has a field, `has_later_keys`.

**Rejected.** Revoking many generations ahead would need no list. But each skipped generation is a secret in the successor's credentials and a key that a post tries on each tag.
