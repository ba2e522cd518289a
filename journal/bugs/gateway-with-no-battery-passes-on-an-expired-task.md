# A gateway with no battery clock passed on a task that ended while it was off

- **Found by** the tester of the gateway's fixes, a model. 70caa6a3 has it too, even with a neighbour in reach.
- **How it showed.** A peer's task with 20 s to live left after a power cut of 25 s, with an age of 2 s.
- **Cause.** While the node's timer was unconfirmed, the gateway went by its own clock, which had stood still.
- **Twin.** Once a node had given up on ever measuring a gap, its timer left that gap out, and called the rest a bound.
- **Fix.** In both cases a node with no battery clock answers `Uncounted`, and the gateway holds the task back. A peer's date that agrees with the gateway's frees it, since such a machine often gets its time from the network.
- **Wrong guess.** I first let any later task end the held one, as it does one that the date calls over. A peer that reconnects before the first neighbour would then have cost a live task. So I had later tasks wait until there was a neighbour.
  The tester of this fix, a model, then lost a live task after a cut of 10 s that the only neighbour had shared (`short-power-cut-deletes-a-peers-live-task.py`). Later tasks now wait in every case, as they do in a node.
- **Test.** The script of this name, and `tasks_wait_in_order…` and `a_task_that_no_neighbour_can_time…` in `crates/gateway/tests/gateway/reboots.rs`.
- **Cost.** If no neighbour can time the cut and no dated bundle comes, a line of tasks waits for the rest of its first task's lifetime. `gateway-holds-fresh-tasks-beside-an-unset-clock.py` is expected to fail. The other choices are to run a task late, or to give up a live one.
