# A task ended early when the clocks were mended while its gateway restarted

- **Found by** the author of [an earlier fix](mended-clock-deletes-a-live-task.md), a model.
- **How it showed.** All clocks were two hours ahead when a task came. They were mended, the gateway restarted, and it deleted the task.
- **Cause.** Only the date told how long the gateway had been off. A date that is put forward did the same, and one put back a little let a task run late.
- **Fix.** A task is saved with the name of the machine's boot and the time since it. Within one boot no date is used.
- **Test.** In `crates/gateway/tests/gateway/`: `tasks.rs`, `a_restart_within_one_boot…`.
- **Cost.** Spool record 13, for each task.
- **Left at first.** The same across a reboot. Half an hour off with clocks that were 2 h ahead reads exactly as three hours
  off with clocks that were 4.5 h ahead, and in the second case the task must not run. Only a neighbour that stayed up could tell them apart. An exported task's issuer gets a failed result.

## Across a reboot

- **Found by** an audit of the limits, by a model: the node learns its time off from neighbours that stayed up, and the gateway did not ask it.
- **Fix.** The MQTT bridge's timers are now served over HTTP. The gateway saves one for each boot, with the time since that boot, and so can time every task of that boot, also one that came while the node was down.
  If the node cannot tell, the dates decide as before. While it may yet tell, a task that the dates would end is only held back, and never in front of one that they call alive or that came later.
- **Not chosen.** A timer for each task would make a peer's acknowledgement wait for the node.
- **Test.** `apps/reboot-ends-a-peers-task-early.py` fails on 70caa6a3. `crates/gateway/tests/gateway/reboots.rs` replaces the expected failure in `keeping.rs`, which had no node to ask.
- **Wrong guess.** The script first passed on the old program. It had not signalled the neighbour to read its mended clock, and in a tie the gateway takes the later date.
- **Cost.** Two calls in the HTTP interface, a call or two a second, and spool record 16, written once for each start of the node.
