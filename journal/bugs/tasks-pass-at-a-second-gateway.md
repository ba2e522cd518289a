# Tasks kept no order by way of a second gateway

- **Found by** the developer of the gateway's fixes, a model, by reading.
- **How it showed.** A large task and a small one were given to the node together, as a file and a reading, which keep no order.
- **Cause.** Only lanes to peers and to devices had lines. And the far gateway took the class of a bundle with no `report_to` from its source, as for an export.
- **Fix.** A task stays at the head of its line until the far gateway's receipt comes, or it expires. It is submitted again each minute under its
  booking, in case the node has lost its disk. A bundle from beyond another gateway has the class of its destination.
- **Not chosen.** Naming its predecessor in a block needs no round trip. But a far gateway that had forgotten that bundle would wait out its lifetime, and one of 0.3.0 would not wait at all.
- **Test.** In `crates/gateway/tests/gateway/tasks.rs`: `a_task_for_another_gateway_waits…` and `tasks_from_another_gateway_leave_in_order…`.
- **Cost.** One round trip through the mesh for each task from one source to one destination. That is any bundle of up to 64 KiB for service 1.
  Between two neighbours on loopback, 40 tasks took 43 s, where they had taken 2 s. That run kept its order before the fix too.
