# An export expired in the spool after its source had heard `delivered`

- **Found by** the review of the documents, a model.
- **How it showed.** With its peer away for `export.lifetime_s`, an alert was deleted. Only the log and a gauge said so.
- **Cause.** The lifetime that is meant for the other network also ran while the bundle waited for it.
- **Fix.** An export is never deleted. Each time half of its lifetime has passed, it gets the lifetime and destination of a new one. That is
  worked out as it is read, so it needs no room. Its id stays, so a peer that had it drops the repeat. A full share holds the rest back in the mesh,
  where they expire with true reports. A task must not run late, so it still expires, and its issuer gets a failed result, which may follow `delivered`.
- **Twin.** How far the date might run ahead of a bundle's age was measured against its first lifetime, and not against what it had left.
- **Not chosen.** Holding the receipt until the peer has the bundle. An outage longer than the message's own lifetime would then end it
  `in_doubt`, and the node's store would fill as well as the spool, with one peer's backlog in front of every other's.
- **Test.** `crates/gateway/tests/gateway/exports.rs`, and `the_issuer_of_a_task_that_expires…` in `crates/cli/tests/node/gateway.rs`.
- **Cost.** Spool records 10 and 11. A task that an earlier release spooled is only counted. The fix caused three bugs:
  [a false failure](task-that-ran-is-reported-failed.md), [a file that never ends](renewal-restarts-a-file-for-ever.md) and
  [a full spool](refused-exports-fill-the-spool-for-good.md).
- **Left.** Once the next node has a bundle, that node's rules apply, and that goes for a second gateway too. A file over `max_bundle_bytes` is
  spooled as separate fragments, so a peer that has had some and then stays away for their lifetime never gets it whole.
