# After four cuts, dtn7's application got pieces in place of messages

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** A reading of 40 kB came as five messages, and a later one as three.

**Cause.** [An earlier fix](gateway-file-restarts-for-ever.md) split bundles of any size on a link that kept being cut. dtn7 does not
join fragments.

**Fix.** That is undone for whole bundles with up to 64,000 bytes of payload, the most that dtn7 takes. The peer's own limit would be a poor
guide, since dtn7 may lie beyond it.

**Test.** In `crates/gateway/tests/gateway/`: `transfers.rs`, `cuts_never_split_a_bundle…`.

**Cost.** As in 0.3.0, such a bundle waits for a contact that is long enough for all of it, and so do those behind it that are no more
urgent.
