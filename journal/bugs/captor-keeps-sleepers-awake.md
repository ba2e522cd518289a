# A captor keeps sleepers awake

**Open.** A model found it by reading. `a_revoked_sensor_does_not_keep_its_neighbour_awake` is expected to fail.

**How it shows.** With a period of 10 s, a sensor is awake for 7% of the time. Beside a revoked node that merely runs on, that is 15 to 19%. After a further hour in which that node restarts every 6 s, it is over 50% of the whole time. The next sensor along stays at 7%.

**Cause.** A reveille is sealed with the fleet key, which a revocation leaves as it is.

**Why there is no fix within the captor's earshot.** A sleeper must stay awake for a stranger until a handshake shows who that is, or it would miss a new node or a carrier. A captor can take a new number each time.
Signed reveilles would end that, for 64 bytes and a certificate on top of 28. But a captor can also jam, with no key. The sleeper then has a message with no second disk, and must listen all the time to keep that promise.

**What could be mended, and has not been tried.** A sleeper passes a forged summons or rota time on beyond the captor's earshot. Heeding only neighbours that are met would not do, since a captor can use their numbers. Each request would need a tag under its meeting's key.
