# A slow free route passes for a paid one

Found by a tester of the fixes to radios, a model, from reading the code.

**How it showed.** In a simulation, a sensor sent over its satellite link beside five free hops on LoRa, whose relays saved power.

**Cause.** A metered link only added 50 s to a route's price, and `cost::is_paid` looked for an odd number of those. A hop on
LoRa to a node that saves power costs about 20 s. So three of them were dearer than a satellite, and passed for one, which
spaced queries 14 times further apart. Two metered links in a row passed for none. A suspect's 100 s had the same flaw.

**Fix.** A cost has a bit for a metered link and one for a suspect, below its bar. A route has the bits of all its links.
Larger penalties would only have moved the limit, since one hop on the slowest modem can cost minutes.

**Test.** `a_long_free_path_is_preferred_to_a_metered_link` in `crates/lab/tests/promises/radios.rs`. Its first version let the relays
sleep, and passed without the fix: only saving power raises a price.

**Cost.** A marked cost is two bytes longer in an advert. Release 0.5.0 takes the bits for hours of airtime, so until it is
upgraded it keeps to its present route among marked ones. It sets no bits, so its own metered link counts as a free one of
50 s unless it has a bar. Those two effects come from reading the code, and were not played.
