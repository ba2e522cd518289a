# A barred reading never took the modem

Found by the tester of radios, a model.

**How it showed.** Two nodes shared a modem and a metered link for tasks and alerts. No reading crossed.

**Cause.** Any IP radio ranked before the modems.

**Fix.** A metered radio ranks behind them, if both ends say so in the handshake. See [one meeting on the best radio
that works](../choice-of-radio.md).

**Test.** `crates/lab/tests/promises/radios.rs`: `a_modem_carries_what_a_metered_radio_to_the_same_neighbour_bars`.

**Cost.** Alerts take the modem too, and wait until it is given up if it has failed. A pair with one end on 0.5.0 still
has the bug.
