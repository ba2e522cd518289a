# A barred route hid the free one

Found by the tester of radios, a model.

**How it showed.** A post's file never reached a sensor over LoRa, because a relay had a satellite link to it that
barred files.

**Cause.** The relay answered each lookup with its barred gradient, and so ended it.

**Fix.** A node whose way is paid answers, and passes the lookup on too (`router/paying.rs`). A paid answer leaves a
lookup standing, and a trail that becomes free is told to all who knew it.

**Test.** `crates/lab/tests/promises/radios.rs`: `a_route_that_bars_a_file_does_not_hide_a_free_one`.

**Cost.** A lookup for a node that only a metered link reaches goes as far as one for an absent node. A relay on 0.5.0
still ends it.

**What failed.** That was not enough where the post itself had the modem. It took two neighbours for one island because
the satellite joined them, and asked only one. Paid routes now join no islands.
