# A carrier that restarted kept refused seals for ever

Found by the tester of the fixes to keys, a model, with real processes.

**How it showed.** A truck that was switched off after each call at a rotated post brought it the same ten refused readings on four trips.

**Cause.** Which pieces are outdated is kept in memory, and only a source assumed it again at a start.

**Fix.** A relay does so too, for tagged flows with a revocation at either end (`recover_revocations`).

**Test.** `crates/node/src/tests/revocations.rs`: `a_carrier_that_has_restarted_still_takes_new_seals`.

**Cost.** What a relay held of such flows at its start crosses again whenever it is offered, even if its seal was good.

**Later.** Since stale-seal-replaces-a-good-one.md, a piece that names keys in force is left alone.
