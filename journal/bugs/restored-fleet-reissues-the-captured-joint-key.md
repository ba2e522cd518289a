# A restored fleet folder issued the captured joint key as the new one

Found by the tester of the keys, a model, with real processes.

**How it showed.** After a restore from the backup that the manual lists, `rotate fleet any_post` wrote `announce-0-1` a second time. The captured credentials read all later messages.

**Cause.** Only the file `any_post` gave the generation, and its absence meant the first.

**Fix.** The generation is the highest that this file or the names in `decrees` give (`daemon/src/fleet/joint.rs`).

**Test.** `crates/cli/tests/node/keys.rs`: `a_restored_fleet_never_issues_a_joint_key_again`.

**Cost.** Repeating an interrupted rotation skips a generation. A backup that is wholly older than the last rotation has no trace of it, as with `members.csv`.
