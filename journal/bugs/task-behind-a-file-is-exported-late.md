# A task behind a large file was exported with the age that it had when it was read

- **Found by** the gateway's fixer, a model, by reading.
- **How it showed.** A file over `max_bundle_bytes` waited for its peer. A task on the same page of the inbox left afterwards, with its whole lifetime still to go.
- **Cause.** The gateway went on through the page, however long ago it had read that.
- **Fix.** After a second it reads the page again. Tasks also pass such a file now.
- **Test.** In `crates/cli/tests/node/gateway.rs`: `tasks_pass_a_file_that_waits…`.
- **Cost.** One more read after a slow entry.
