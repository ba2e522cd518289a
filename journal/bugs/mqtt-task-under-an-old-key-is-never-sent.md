# A task under a key of two hours ago was accepted and never sent

**Found by.** The tester of the applications, a model.

**How it showed.** The reply had the first task's id, and nothing ran.

**Cause.** For the gateway's sake, every booked task's key lasted its lifetime. But the bridge, `send --key` and both
clients book unasked.

**Fix.** A key outlasts its hour only with `lasting_key`. The gateway asks for that, and so do a post's orders, which
are recalled by key.

**Test.** `a_booked_tasks_key_makes_a_new_task_after_an_hour`, and `a_peers_task_asks_the_node_for_a_lasting_key`.

**Cost.** A program that relied on the longer key must ask for it. A node of 0.5.0 refuses the field, so a node is
upgraded before its gateway.

**Mixed releases.** Beside a node of 0.5.0, one task stops all that a new gateway has for the mesh, until the node is
upgraded. Nothing is lost. Beside a new node, a gateway of 0.5.0 ran a task twice when its spool was restored two hours
later. With both on one release it ran once, and also when the node of 0.5.0 had accepted it before its upgrade.
