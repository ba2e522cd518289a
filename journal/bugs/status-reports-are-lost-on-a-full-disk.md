# Status reports were lost on a full spool disk

- **Found by** the tester of the connectors, a model.
- **How it showed.** Bundles arrived, and some of their reports did not.
- **Cause.** A report for which the spool had no room was dropped. A bundle can cause three, and frees room only as it leaves.
- **Fix.** Up to 20,000 of the gateway's own records wait in memory.
- **Not chosen.** Reading no more of the node's reports until there is room. Those are what frees a spool of exports for a second gateway.
- **Test.** `forwarding::status_reports_wait_for_room_on_the_spools_disk`.
- **Cost.** That memory. A stop loses them. With 9,908 bundles of one byte and no commit while they left, 3,727 delivery reports were still missing, which was not traced.
