# After one start with a clock that was ahead, the console's ages left out time off

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** For two hours after a start that was two hours ahead, each restart began from the last saved moment, so ages stood still.
- **Cause.** The cost of [an earlier fix](bug-post-is-frozen-after-a-clock-correction.md).
- **Fix.** The post saves how far its clock leads the wall clock, and keeps that lead while the wall clock is behind what was saved.
- **Test.** `test_time_off_counts_in_the_starts…` in `clients/python/tests/test_post_keeps.py`.
- **Left.** The wall clock alone cannot tell a jump from time off. So the wrong start ages older news by its error, and time off is missed at the start
  that corrects it, and in part at the one where the wall clock catches up.
