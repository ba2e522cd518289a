# Open: decrees that are published at a small node shut out its alerts

- **Found by** the tester of the last fixes, a model.
- **How it showed.** About 280 announcements, published at a sensor of 128 KiB on a steady link, filled its store. It refused alerts and got no task
  until it was restarted. 0.3.0 does the like.
- **Cause.** The fix in bug-published-decrees-lost-at-restart.md lets them take all the room for notes, and frees them only when a meeting begins.
- **Fix.** None was tried, for lack of time. That fix was kept, since losing confirmed decrees was worse. They could be admitted only up to the level
  of the node's own messages, or freed once a neighbour has them.
- **Test.** Its script in tests/bugs/scripts/operator, which is expected to fail.
- **Cost.** None.
