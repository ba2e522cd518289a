# A gateway on a truck carried one task a trip

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** A gateway that met its two peers in turn carried 1 of 5 tasks, and 163 of 1,500 readings.
- **Cause.** Since 0.7.0 it acknowledges nothing before the far peer has it, and a task was offered only once the one before was
  acknowledged. The readings were [starved by refusals](refused-bundles-starve-a-peers-other-traffic.md).
- **Fix.** A task names the one before it, and a gateway that spools it says so in its refusal. The sender then offers the next, and
  still keeps them all (`agent/lines.rs`). The receiver passes a task on only if the one that it names has gone or ended there, so
  damage to its spool cannot reorder them. We did not simply offer the next after any refusal, since another program might take it
  and break the order. We did not announce the new answer in SESS_INIT, since we had not tried other programs with such an extension.
- **Test.** `lines` in `crates/gateway/tests`, and `apps/gateway-on-a-truck-carries-one-task-a-trip.py`.
- **Cost.** The protocol gains the private block 234 and the private refusal code 240, which goes only to a sender of that block. Every
  task that the truck has is beyond the reach of a cancellation. With `custody`, or with a gateway of 0.7.0 at either end, tasks still go one a trip.
