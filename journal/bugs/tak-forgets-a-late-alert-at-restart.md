# A late alert lost its TAK marker at a restart

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** An alert that had been longer on its way than `stale_after_s` got no marker if the post restarted before the server was back.
- **Cause.** When it had arrived was known only in memory.
- **Fix.** The alert's row has it.
- **Test.** In `crates/post/src/cot/mod.rs`: `a_late_alert_has_its_marker_after_a_restart`.
- **Cost.** One more field in each alert's row.
