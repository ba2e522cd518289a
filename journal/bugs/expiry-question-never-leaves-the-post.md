# A question about an overdue task never left the post

**Found by** the tester of the core, a model.

**How it showed.** After a restart of the post, or calls by five trucks, a drone carried new tasks and their receipts, but an older task stayed `overdue`.

**Cause, fix and cost** are those of [the cancellation that was kept from its carrier](cancellation-is-kept-from-the-carrier.md).

**Test.** `a_question_leaves_its_post_after_a_restart_or_many_carriers` in `crates/lab/tests/promises/custody/urgent_cargo.rs`.
