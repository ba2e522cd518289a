# After a revocation, a backlog that went by carrier never arrived

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A post was revoked and replaced. A sensor that only a truck visits handed over the same ten seals on every trip, and the post refused them.

**Cause.** A source sealed again only after a refusal had reached it over a live chain, and forgot that at a restart. And the truck, as a mirror, kept its outdated copies and answered every offer with "I have them".

**Fix.** A source seals each piece as it sends it whenever either end of the flow has a revocation, and gets its whole share of copies back. Only the two ends can check a tag, so a relay takes a replacement for whatever it held at the revocation, and for whatever is refused (backlog-crawls-after-key-change.md).

**Test.** `crates/node/src/tests/revocations.rs`: `a_backlog_that_goes_by_carrier_is_sealed_again`, for readings and tasks, with either end's keys changed.

**Cost.** One more seal for each piece sent to or from a node that ever had a revocation.

**Rejected.** Naming the generation in each piece would let relays tell at once. But pieces of earlier releases name none, so its absence would prove nothing. It was done after all, in stale-seal-replaces-a-good-one.md.
