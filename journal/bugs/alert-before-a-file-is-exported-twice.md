# Alerts that came before a large file were exported twice

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** Three alerts and a file were in one page of the inbox, and the far post got six alerts.

**Cause.** While the file waited for room, the search for alerts that could pass it began at the start of the page. The alerts had left by
then, and an export in its turn leaves no memory.

**Fix.** A message waits for room only at the head of a page. Anywhere else, the gateway reads again, which acknowledges all before it.

**Test.** `crates/cli/tests/node/gateway.rs` checks that an alert before the file has left the inbox when a later message passes.

**Cost.** One more read and commit for each message that goes in fragments.
