# Faint Wi-Fi kept ending a sound meeting on LoRa

Found by the tester of radios, a model.

**How it showed.** Beside Wi-Fi with 80% loss, up to 12 of 144 messages waited over 30 s.

**Cause.** One lucky exchange ended the modem's meeting, and the new one soon died.

**Fix.** A path that loses over about 60% ranks behind the modems. See [one meeting on the best radio that
works](../choice-of-radio.md).

**Test.** `crates/lab/tests/promises/radios.rs`: `a_faint_radio_makes_nothing_late_beside_a_sound_one`.

**Cost.** Wi-Fi that has been faint is used again only after up to eight clean beacons.
