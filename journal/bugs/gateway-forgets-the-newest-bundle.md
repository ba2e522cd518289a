# After 100,000 readings, the gateway forgot each new task at once

**Found by** the tester of the connectors, a model.

**How it showed.** One lost acknowledgement ran a task twice.

**Cause.** The index dropped the entry that was nearest the end of its lifetime, which was the newest task.

**Fix.** Memories go in order of arrival, and never because a lifetime has ended. That alone would forget a task after 13 minutes of the
fleet's readings, so tasks have their own pool, and none leaves it alive. If it is full, new tasks are refused for room. Bundles that await
a report have a third pool.

**Test.** In `crates/gateway/tests/gateway/`: `keeping.rs`, `the_newest_bundles_and_every_live_task…` and
`a_task_that_could_not_be_remembered…`.

**Cost.** A new record. The default spool has room for about 900,000 live tasks. A source with no clock that reuses its sequence numbers,
which RFC 9171 forbids, is taken to repeat itself for longer than before.
