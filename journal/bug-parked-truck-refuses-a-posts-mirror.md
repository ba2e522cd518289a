# A truck that stands still refuses a destination's mirror

- **Found by** the tester of the last fixes, a model.
- **How it showed.** A sensor handed a post an alert, which stayed unread, and burnt. The post's only other neighbour was an empty truck that had been
  switched on 20 s before it. The post lost its disk 150 s later, and the alert was gone.
- **Cause.** The [fix that keeps a destination's mirrors off roaming carriers](bug-unread-backlog-shuts-a-ferry.md) asks `is_roaming`, which holds for
  15 minutes after anybody comes into earshot. It does not ask `is_parked`, and refuses alerts and tasks too.
- **Fix.** **Still open; none was tried.** That fix stays, since without it a ferry carries nothing, and before a destination made mirrors at all the
  alert was lost just the same.
- **Test.** `tests/bugs/scripts/connectors/parked-truck-refuses-a-posts-mirror.py`, expected to fail.
- **Cost.** None.
