# A large backlog boarded no carrier

**Found by** the tester of the core, a model, on real processes.

**Showed as** a drone with an empty store of 1 MB that took none of a post's 400 tasks of 2 kB in three flights, and nor a short task for another device. A truck's readings did the same.

**Cause.** A manifest lists all of a flow that the taker lacks. `Wants::choose` asked for all of that or none, and stopped at the first flow that did not fit.

**Fix.** If the first flow that is wanted does not fit, the taker asks for its front, up to half of its room, and goes on to the others.

**Test.** The two in `stranding::ferries` whose names have `board_it_in_parts`. Both failed before.

**Cost.** A taker that is nearly full now takes a few more pieces. Tasks for a device that has burnt can fill a carrier's room for spares, as they could before when they came a few at a time.
Of the workloads that we compared, only `scenarios/copy-pressure.toml` plays differently with this fix and [the one for a failing link](bug-failing-link-keeps-the-route.md). The difference is within chance:

| seeds 1 to 3 | MB on air | readings late on a connected path |
| --- | --- | --- |
| before | 196, 207, 186 | 10,021, 11,063, 11,761 |
| after | 198, 194, 181 | 11,925, 9,450, 9,256 |
