# One MQTT request with long properties stopped the bridge

**Found by.** The tester of the libraries, a model.

**How it showed.** After a request with 540 kB of properties no task was taken, even after a restart.

**Cause.** A long packet was cut at 512 KiB. If the cut fell among the properties it could not be read, and the broker
repeated it on every connection.

**Fix.** The properties of such a packet are read as payload, which is too long and so is refused.

**Test.** `test_a_request_with_long_properties_is_refused_and_holds_up_no_other`.

**Cost.** None. As before, the refusal names no key.
