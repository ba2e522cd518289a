# Open: a cut hides a kill of the broker

- **Found by** the developer of the replay and the tester of the connectors' fixes, both models, by reading.
- **How it showed.** The broker was killed, and its answer about the mark was lost in a cut. A task that was `delivered` never reached its consumer.
- **Cause.** The question uses the mark up, and a lost answer counts as no rollback.
- **Why it stays.** No fix was built. Counting a lost answer as a rollback costs up to 5 minutes of repeats each time. By estimate, a link with a
  round trip of 0.3 s that is cut every 10 s would begin a replay every 3 minutes, and a slow one would never catch up. Such a false alarm must also
  leave the older milestones in place, which a rewind now uses up. Two marks at each step would make the loss take two such cuts in a row.
- **Test.** `tests/bugs/scripts/connectors/cut-hides-a-kill-of-the-broker.py`, expected to fail.
