# A gateway on a truck carries one task a trip

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** A gateway that met its two peers in turn carried 1 of 5 tasks, and 163 of 1,500 readings.
- **Cause.** Since 0.7.0 it acknowledges nothing before the far peer has it, and a task was offered only once the one before was
  acknowledged. The readings were [starved by refusals](refused-bundles-starve-a-peers-other-traffic.md).
- **Open.** The readings are mended. A fix for the tasks landed in 0aadaaa6 and was undone; `experiments/gateway-lines.patch` has it. A task named the one before it, a gateway
  that spooled it said so in its refusal, and the sender then offered the next. The receiver passed a task on only if the one that it named had gone or ended there.
- **Why it was undone.** The tester of the gateway's fixes, a model, broke the order of tasks in three ways, and jammed a line in a fourth. The receiver looked only one link back,
  so an expired task let its successor pass a damaged one. A copy that ends on the truck has not ended at its sender, since each offer has a fresh `export.lifetime_s`. And a task
  that may have left was sent as the head of its line. Those four scripts are in `tests/bugs/scripts/apps`, with names that begin `task-passes`, `task-runs-while` and `task-that-ended`. Any new attempt must pass them.
- **Test.** `apps/gateway-on-a-truck-carries-one-task-a-trip.py` is expected to fail.
