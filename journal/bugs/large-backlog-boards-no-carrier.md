# A large backlog boarded no carrier

**Found by** the tester of the core, a model, on real processes.

**Showed as** a drone with an empty store of 1 MB that took none of a post's 400 tasks of 2 kB in three flights, and nor a short task for another device. A truck's readings did the same.

**Cause.** A manifest lists all of a flow that the taker lacks. `Wants::choose` asked for all of that or none, and stopped at the first flow that did not fit.

**Fix.** If a flow does not fit by itself, the taker asks for its front, and goes on to the others. It leaves as much room as that flow will then have.

**What failed.** The first version cut only the first flow that was wanted, so a short task ahead of a backlog still kept that off. It also took half of the remaining room at each manifest,
so tasks for a burnt device filled a parked drone. A tester of the fixes, a model, found both. Their tests begin with `such_a_backlog`.

**Test.** The two in `stranding::ferries` whose names have `board_it_in_parts`. Both failed before.

**Cost.** A taker that is nearly full now takes a few more pieces. Tasks for a burnt device can take half of a carrier's room for spares. Those that come a few at a time can fill it, as before.

**Open, and caused by this fix.** Each such backlog takes half of what is left, so four or five burnt devices shut out a live task of 60 kB. One of 10 kB still boards. The tester of the later fixes, a model, found it, and `nor_do_those_for_five_burnt_devices` is expected to fail. One half for all of them together should mend it, and was not tried. The fix stays, since without it one backlog shut out every task.
Of the workloads that we compared, only `scenarios/copy-pressure.toml` plays differently. Its runs differ by about 1,500 late readings by chance, so four seeds cannot tell whether the mean's rise of 900 is real.
One task is late on seed 4, where none was.

| seeds 1 to 4 | MB on air | readings late on a connected path |
| --- | --- | --- |
| before | 196, 207, 186, 204 | 10,021, 11,063, 11,761, 11,193 |
| the first version | 198, 194, 181 | 11,925, 9,450, 9,256 |
| as kept | 201, 203, 191, 196 | 12,615, 11,912, 10,738, 12,478 |

What this left open was [mended in 0.5.0](../rationed-second-copies.md).
