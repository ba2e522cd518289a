# A barred file crossed at each cut of the Wi-Fi

Found by the tester of radios, a model.

**How it showed.** 315 to 486 kB crossed in 12 cuts, with the bar set at the receiver.

**Cause.** Each end moves to another IP radio by itself, and a hello tells the bar of the radio that its sender is on.

**Fix.** A meeting that moves to a metered radio, or from one with a bar, ends and begins anew there
(`Node::changes_terms`).

**Test.** `crates/lab/tests/promises/radios.rs`: `a_barred_file_stays_off_the_metered_radio_while_the_wifi_flaps`.

**Cost.** Each such move takes two hellos, the adverts and about a second, also where no bar is set. A sender on 0.5.0
still has the bug.
