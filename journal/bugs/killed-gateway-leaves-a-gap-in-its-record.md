# A killed gateway could no longer settle its node's doubts

- **Found by** the gateway's fixer, a model, under load with kills and lost disks.
- **How it showed.** After a kill of the gateway, a lost disk left 265 messages of its backlog `in_doubt`, and they were never exported.
- **Cause.** The gateway stored its position, and saved its record only before the next read. A kill in between is a gap, after which a record covers nothing older.
- **Fix.** The record is saved before each commit that has a new position.
- **Test.** In `crates/cli/tests/node/gateway.rs`: `kills_leave_no_gap…`.
- **Cost.** None, unless a page takes several commits.
