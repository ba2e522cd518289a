# A cancelled task ran, though its carrier had come back to the post

**Found by** the tester of the core, a model.

**How it showed.** A drone held a task that was then cancelled. Three trucks called at the post and drove elsewhere. The drone then spent 30 s at the post, got no cancellation, and delivered the task.

**Cause.** A control message has three to five halvings. Once those were used, or a restart had made the node assume so, it was offered to no hub. Questions, answers and results were stranded in the same way.

**Fix.** Whoever owes a control message gives it to any hub that it meets, with no share, as a sensor does with its readings (`needing_no_share` in `relay/shares.rs`).

**Test.** The last three in `crates/lab/tests/promises/custody/urgent_cargo.rs`.

**Cost.** One more copy for each hub that a keeper or custodian meets while the message has no route.

**Not done.** A copy with no share goes no further than its hub. Giving control messages to every hub, as tasks are, would reach along any chain of carriers.
But no notice chases their copies, and lodged reports and results live for 30 days.
