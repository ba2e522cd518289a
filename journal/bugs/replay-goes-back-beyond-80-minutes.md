# A repeat came later than consumers were told to remember ids

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** Broker and post were off for three hours. A task of one day was then published again, and the manual asked for only 80 minutes of
  ids.
- **Cause.** The 80 minutes are how far the replay goes back from the last publication. They say nothing of how long the outage lasts, or how long ago
  a task passed something that still waits.
- **Why the bridge cannot mend it.** Take two runs that differ only in whether the consumer was connected before the kill. The broker sends the bridge
  the same bytes in both. In one the task is lost unless it is published again, so it is published again in both.
- **Fix.** The manual's advice was wrong, and now gives the true bound: a task is published only within its lifetime, so that is how long to remember
  its id.
- **Test.** The one of replay-publishes-an-expired-task.md shows that bound.
