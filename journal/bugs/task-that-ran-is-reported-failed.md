# A task that had crossed a second gateway was reported failed

- **Found by** the tester of the fixes, a model. [An earlier fix](export-expires-after-delivered.md) caused it.
- **How it showed.** The peer had the task. The mesh's receipt was held up past its lifetime, and the issuer got a failed result.
- **Cause.** The task stays in the spool for its receipt, and the spool's timer gave it up as if it had never left. A peer's task got a false "deleted" report in the same way.
- **Fix.** Once a task for another gateway is booked, only the mesh's `expired` fails it. When its time is over it leaves its line, is not submitted again,
  and waits a day for that report. Then it is dropped with no word. Damage to a booked task gives no failed result either.
- **Test.** In `crates/gateway/tests/gateway/tasks.rs`: `only_the_mesh_can_say…`. `a_task_for_another_gateway_is_retried…` covers again what the earlier fix took out of a test.
- **Cost.** Such a task keeps its room for up to a day more. If the node booked it and never accepted it, or the report takes over a day, its issuer hears only `delivered`.
