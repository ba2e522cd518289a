# `check` passed 2 W in the United States

**Found by** the reviewer of outside assumptions, a model. A Station G2 passed at 33 dBm when its amplifier was entered as the manual said.

**Cause.** The manual had an amplifier counted as antenna gain. That is right where the radiated power is limited. 47 CFR 15.247 limits the socket, and gives 6 dB of antenna gain free.
The limit of 8 dBm in any 3 kHz was also worked out for a flat spectrum, which LoRa's is not.

**Fix.** `amplifier_db` is a key of its own. Where it is left out, the whole gain is held against the 1 W, so that settings written by the old manual are caught. The socket's limit is 26 dBm ([the sources](../radio-rules.md)).

**Test.** `an_amplifier_counts_in_full_wherever_it_is_entered`, and `assumed/us915-amplifier-passes-at-two-watts`.

**Cost.** In `US915`, up to 4 dB. A node that is set above the new limit does not start until its settings are changed. That includes a lawful SX1262 at 22 dBm on an antenna of over 8 dBi, until it has `amplifier_db = 0`.
