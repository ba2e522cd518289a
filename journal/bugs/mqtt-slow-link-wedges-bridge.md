# One photograph stopped the bridge on a slow link

**Found by** the tester of the connectors, a model.

**How it showed.** At 20 kbit/s a part took 35 s, and the bridge gave up after 30 s, for ever.

**Cause.** Parts had one size, and pings queued behind them.

**Fix.** The bridge publishes in waves. One that the connection does not outlast leaves a quarter of its size, one that takes over 5 s
shrinks to 2.5 s, and a quick one doubles. Part of a packet from the broker counts as a sign of life.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_file_goes_on…`.

**Cost.** Parts differ in size, and a message over 4 KiB can come in parts on a bad link. The first large part on a very slow link still
costs one timeout: starting small would split messages on every good link.
