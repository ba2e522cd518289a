# `recv --wait` gave up after an hour

- **Found by** the tester of the clients, a model, by reading.
- **How it showed.** In a unit test: `--wait 150m` ended after 60, with status 0, as if nothing had come.
- **Cause.** The node cuts one read's wait to an hour.
- **Fix.** The command reads again for the rest.
- **Test.** `a_wait_may_be_longer_than…`, in `crates/cli/src/reader.rs`.
