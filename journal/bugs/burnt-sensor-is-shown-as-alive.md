# A burnt sensor was shown as alive

Found by the tester who followed the manual through a pilot, a model.

**How it showed.** On LoRa, `post health` said "heard, last alive 0s ago" for 140 s after the sensor was killed.

**Cause.** The post took each neighbour in its node's status for alive at that moment. A modem lists a silent one for minutes.

**Fix.** The status says when each neighbour was last heard, and the post notes that time. On a modem, overheard frames do
not count, since nothing proves whose they are.

**Test.** `tests/daemon/test_kiss.py`: `test_a_post_calls_a_burnt_sensor_silent_before_its_modem_has_missed_it`.

**Cost.** A neighbour that sends nothing is called silent between its beacons, if `silent_after_s` is shorter than they are apart.
