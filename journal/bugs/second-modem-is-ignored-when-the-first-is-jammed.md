# The second modem was ignored when the first was jammed

Found by the tester of radios, a model.

**How it showed.** An alert took 198 to 265 s beside a clear LoRa link.

**Cause.** The idle end kept its dead meeting for four beacons, and dropped the calls on the slower modem.

**Fix.** Such a call challenges the meeting, which ends after four tries. See [one meeting on the best radio that
works](../choice-of-radio.md).

**Test.** `crates/lab/tests/promises/radios.rs`: `a_radio_that_fails_either_way_does_not_shut_out_a_sound_one`.

**Cost.** At most one probe in 10 s, and fewer under a duty cycle.
