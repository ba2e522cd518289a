# `doubt settle --record` refused what `recv --json` had written

- **Found by** the tester of the clients, a model.
- **How it showed.** A run of `recv --json` while the node was down left a line with no `id`, and nothing was settled.
- **Cause.** Failures are printed among the entries, and every JSON line was taken for an entry.
- **Fix.** A line that is a failure is passed over.
- **Test.** `a_failure_among_the_entries_is_passed_over` in crates/cli/src/doubt.rs.
- **Cost.** None.
