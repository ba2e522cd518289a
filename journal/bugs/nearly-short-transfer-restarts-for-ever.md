# A bundle of nearly 64,000 bytes gave way to every alert, and was never split

- **Found by** the tester of the repeated fixes, a model, as a lead.
- **How it showed.** One needless restart of a transfer. On a slow link with steady alerts it would never end.
- **Cause.** Giving way went by the bundle's length, and splitting by its payload's.
- **Fix.** A bundle that is never split does not give way.
- **Test.** In `crates/gateway/tests/gateway/`: `transfers.rs`, `a_transfer_that_is_never_cut…`.
- **Cost.** An alert can wait for such a bundle, as for one that is a little shorter.
