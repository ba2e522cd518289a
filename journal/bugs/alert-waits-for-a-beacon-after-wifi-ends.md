# An alert waited for a beacon after the Wi-Fi ended

Found by the tester of radios, a model.

**How it showed.** It took 68 s over a satellite link that had been up for minutes.

**Cause.** The meeting was closed for its new bar, and the call went to the dead Wi-Fi. Only a beacon moved a call.

**Fix.** A closed meeting is opened again on its last radio. A call that goes unanswered for 3 s moves to the next worse
radio that still hears the peer.

**Test.** `crates/lab/tests/promises/radios.rs`: `a_radio_that_fails_either_way_does_not_shut_out_a_sound_one`.

**Cost.** A dozen short calls on a metered link that has failed at the same time as the free one.
