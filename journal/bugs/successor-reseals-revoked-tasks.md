# A successor signed a captured post's tasks again

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A captured post was revoked and replaced. A truck gave its tasks back to the successor, the device refused the old seal, the successor sealed them with its new key, and they ran.

**Cause.** `is_own` accepted every earlier generation, revoked or not, and resealing did not ask where a piece had come from.

**Fix.** `is_own` and `has_signed` accept only keys in force, which also covers cancellations and lodged reports. A piece that came back is sealed again only while its own seal is good. Those that came back before the decree are dropped when it comes. The tasks among them are cancelled, since the successor's own tasks may already name them as predecessors.

**Test.** `crates/node/src/tests/revocations.rs`: `a_successor_does_not_seal_a_captured_posts_tasks_again`.

**Cost.** A successor may hear reports of tasks that the captor issued.
