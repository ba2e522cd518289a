# A moving file was mirrored over a metered link

Found by the tester of radios, a model.

**How it showed.** 240 kB of a file of 600 kB crossed the satellite while it was flowing on Wi-Fi.

**Cause.** After 12 s the rest was due for a mirror, and being metered only lowered a neighbour's rank.

**Fix.** A file gets no metered mirror while its free next hop has taken something in the last 10 s, and has not refused
it. Other classes still put the second disk first.

**Test.** `crates/lab/tests/promises/radios.rs`: `a_file_has_a_paid_mirror_only_once_it_stops_moving_on_a_free_path`.

**Cost.** The rest of such a file stays on one disk for as long as the free path needs.
