# Gaps in a burnt source's backlog stopped its mirror

**Found** by the tester of custody, a model. Of 20,000 live readings between as many expired ones, 16,324 arrived; with the least store, 340.

**Cause.** A destination took no more once a flow's ledger had one range for each 256 bytes of its store, or 16,384. Only the source can close gaps, and it was gone.

**Fix.** A range usually takes two bytes, so the ledger may also grow while its encoded size is under 1/24 of the store and 512 KiB. The size is bounded from the span and the count, with no scan.

**Test.** `gaps_in_a_lost_sources_backlog_do_not_stop_its_mirror`, in `crates/lab/tests/promises/custody/second_copies.rs`.

**Cost.** One flow's ledger can take a twelfth of a store, in its two copies.

A bound remains: about 2,000 gaps in the least store and 260,000 in a large one. A destination cannot close a gap itself, since it does not know the missing message's lifetime, and it must remember the gap to deliver at most once.
