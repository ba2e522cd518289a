# A gateway passed on the repeat of a live task in transit

- **Found by** the tester of the connectors, a model.
- **How it showed.** After 8,000 readings through a spool of 2 MB, a task went from one peer to another twice.
- **Cause.** Only tasks for mesh applications were remembered for their lifetimes.
- **Fix.** The others are too, in up to half of that room.
- **Not chosen.** Refusing them when it is full. Any bundle for service 1 counts as a task, so other traffic could stop those for the mesh.
- **Test.** `keeping::a_task_for_another_peer_is_remembered_through_any_number_of_readings`.
- **Cost.** Tasks for the mesh are sure of only the other half.
