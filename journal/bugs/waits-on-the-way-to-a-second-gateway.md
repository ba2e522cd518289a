# Two waits on the way to a second gateway (open)

Both were known issues with no test. No fix has been built for either.

- **Urgent bundles beyond the node's limit on alerts cross as readings.** Only an exported alert goes again. `second_gateway.rs` expects `a_peers_alert_beyond_a_burst…` and `a_task_beyond_a_burst…` to fail.
  Making them wait for the limit [has slowed alerts before](alerts-trickle-after-a-backlog-has-gone.md). A peer's alert could go again if it stayed in the spool until its receipt.
- **A large export waits while readings keep its node full.** In `apps/full-inbox-holds-up-a-large-export.py`, 404 readings passed a file of 300 kB in a store of 2 MB, and the file still waited after 30 s.
  With a large store it crossed. Arrivals may fill 86% of a store and the node's own messages only 80%, so each reading that leaves makes room for another, and never for the file's second copy.
