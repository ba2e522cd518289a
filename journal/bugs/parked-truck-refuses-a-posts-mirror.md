# A truck that stood still refused a destination's mirror

- **Found by** the tester of the last fixes, a model.
- **How it showed.** A sensor handed a post an alert, which stayed unread, and burnt. The post's only other neighbour was an empty truck that had been
  switched on 20 s before it. The post lost its disk 150 s later, and the alert was gone.
- **Cause.** The [fix that kept a destination's mirrors off roaming carriers](unread-backlog-shuts-a-ferry.md) asked `is_roaming`, which holds for
  15 minutes after anybody comes into earshot.
- **Fix.** Every carrier takes them, up to 15% of its store for all destinations together, and as much again of urgent ones (`room_for_unanswered` in `relay/orphans.rs`).
  That also covers a truck that has stood among several unattended posts and then drives off, which the share of 25% for each could fill.
- **What failed.** Asking `is_parked` would leave out a truck at a base where drones keep passing, so I did not build it. A smaller share while roaming worked, but the share rose 15 minutes
  after the last meeting, and a mesh that had been quiet began to copy again.
- **Test.** `an_unread_message_is_mirrored_on_a_carrier_that_has_lately_met_somebody` in `crates/lab/tests/promises/custody/last_disk.rs`. The tests of the ferry pass unchanged.
- **Cost.** A ferry that calls at an unattended post can have 15% less room, until it comes back after the post is read. A truck that never moves keeps 15% of such mirrors, not 25%.
