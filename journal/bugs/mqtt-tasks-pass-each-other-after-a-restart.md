# A restart of the post refused MQTT tasks, and later ones passed them

**Found by** a second engineer of the bridge, a model.

**How it showed.** A restart 25 tasks into 600 refused the other 575 as `in_doubt`. Through a broker that marks no repeats, a restored post sent a task twice.

**Cause.** Nothing told a crash from a restore, and only the DUP flag told a repeat from a new request.

**Fix and cost.** See [Telling a crashed post from a copy of it](../mqtt-crash-or-copy.md).

**Tests.** `test_a_backlog_of_tasks_keeps_its_order_through_restarts_of_the_post`, `test_a_task_that_was_on_its_way_to_a_post_that_crashed…` and
`test_a_copy_of_a_post_sends_no_task_again_though…`, in `tests/post`.
