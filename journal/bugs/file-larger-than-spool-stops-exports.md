# A file that was larger than the spool silently stopped all exports

**Found by** the tester of the edges, a model.

**How it showed.** With `custody`, a 9 MiB file and a spool of 8 MiB, an alert behind it was never exported.

**Cause.** Such a file is spooled whole, and "it can never fit" looked like "no room yet".

**Fix.** The log names the file and the setting, and the file is no longer read each second. Alerts and small messages are exported past it,
and remembered so that they are not exported again in their turn.

**Test.** `crates/cli/tests/node/gateway.rs`; in `crates/gateway/tests/gateway/keeping.rs`, `a_message_that_was_exported_before…`.

**Left.** The file, later files and tasks, and all receipts wait for a larger spool or the end of its lifetime. Acknowledging it would lose
it, and custody and BPSec both need the whole payload.
