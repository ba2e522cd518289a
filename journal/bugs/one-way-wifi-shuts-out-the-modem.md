# One-way Wi-Fi shut out the modem

Found by the tester of radios, a model.

**How it showed.** A sensor stopped hearing its post's Wi-Fi. Its alert never took their clear LoRa link.

**Cause.** Its beacons kept the post's half of the meeting alive, and a modem dropped every call from a peer that was
met elsewhere.

**Fix.** Such a call challenges the meeting. See [one meeting on the best radio that works](../choice-of-radio.md).

**Test.** `crates/lab/tests/promises/radios.rs`: `a_radio_that_fails_either_way_does_not_shut_out_a_sound_one`.

**Cost.** One probe for a call that was only late.
