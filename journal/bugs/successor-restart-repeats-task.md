# A replacement post that was restarted sent an MQTT task again

**Found by** the tester of the connectors, a model.

**How it showed.** One publication ran twice.

**Cause.** Only the first start of a new folder doubted the broker's repeats.

**Fix.** The folder records when the broker last had nothing to repeat, and doubts repeats until there is such a time. It counts only after
a round trip, or a lost acknowledgement would bring a refused task back to be sent. The same time mends a twin: a repeat that came after an
outage of over an hour found its key lapsed. A key that was in use then is now renewed.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_replacement_post_that_is_restarted…`; `renew` in
`crates/post/src/picture/bookings.rs`.

**Left.** A folder that is restored from a copy looks whole. The node's own keys cover it for an hour, unless the node's disk went back too.
