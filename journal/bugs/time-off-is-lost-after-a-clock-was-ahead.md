# After a start with a clock that was ahead, the console's ages leave out time off

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** For two hours after a start that was two hours ahead, each restart began from the last saved moment, so ages stood still.
- **Cause.** The cost of [an earlier fix](post-is-frozen-after-a-clock-correction.md).
- **Tried, and undone** (`experiments/post-clock-lead.patch`). The post saved how far its clock led the wall clock, and kept that lead. But a wall clock
  that was behind gives a lead too, and [the clock then leapt](post-clock-leaps-by-an-old-lead.md). Saving the lead more often would only narrow
  that, since a wall clock that is set while the post is off looks just like time off.
- **Fix.** The post [asks its node](../clocks-with-no-battery.md#the-console).
- **Test.** `clients/python/tests/test_post_clock.py`.
