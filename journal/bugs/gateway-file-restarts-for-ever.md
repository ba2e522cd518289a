# A flapping link restarted a fragmented export for ever

**Found by** the tester of the connectors, a model.

**How it showed.** In 23 sessions of 4 s a peer acknowledged 22 MB, all from the first half of a 2 MB file.

**Cause.** Only the session knew which fragments had been acknowledged.

**Fix.** Fragments are [spooled and released one by one](encrypted-file-lost-after-cut.md); the same file now takes 3 sessions. The
twins: a bundle within the peer's limit is cut too, once it has been first in line at two cuts (four, up to 64,000 bytes, since dtn7 cannot
join fragments), and a transfer that holds up an alert or a task is ended and cut. A bundle under custody can be cut: each fragment has the
claim of the whole, and the receiver signals once it has all. The window is what the peer acknowledged in the last 4 s, and the socket
buffers little, so answers do not wait behind data.

**Test.** In `crates/gateway/tests/gateway/`: `transfers.rs`, `a_bundle_that_fits_into_no_contact…`, `custody_of_a_bundle_in_fragments…` and
the two about alerts. The window and the socket's buffer have no test of their own.

**Cost.** A 0.3.0 gateway joins such fragments but gives no custody signal, so it is sent the bundle again until that expires. It drops the
repeats.
