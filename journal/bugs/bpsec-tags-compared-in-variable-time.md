# BPSec signatures were compared in variable time

**Found by** the gateway's author, a model.

**How it showed.** By reading: `hardy-bpv7` 0.6.0, its latest release, compares HMACs with `==`.

**Cause.** The comparison is private to the library, as is its way of computing a tag.

**Fix.** The library is no longer given the integrity key for checking. `bp/integrity.rs` builds the signed text of RFC 9173 and lets `ring`
compare.

**Test.** In `crates/gateway/tests/gateway/`: `bpsec.rs`, `the_library_is_given_no_signature…`, with the four vectors of RFC 9173. No test
times it.

**Cost.** One more copy of a signed payload.
