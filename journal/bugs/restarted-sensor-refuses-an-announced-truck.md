# A restarted sensor refused readings for announced trucks

**Found by** the tester of the fixes to keys, a model, on real processes. No release has this bug.

**How it showed.** Forty trucks were enrolled and announced. A sensor with 256 KiB sent each a reading, was cut off and restarted. It then refused 15 of them as `awaiting_key`.

**Cause.** [A fix](sensor-sends-plain-text-to-an-unannounced-post.md) made a sensor refuse numbers that are not in its list of devices, unless it has their keys. A small store keeps only some announcements.

**Fix.** Once its share for decrees is full, the node stores the numbers of the announced devices (`LaterDevices`). It treats them like those in its list, so it sends plain text where it has forgotten the key, as 0.5.0 did.

**Rejected.** Storing a key at its first use would still refuse the first reading for a truck.

**Tests.** `a_small_sensor_takes_readings_for_every_announced_device_after_a_restart`, and the script of this name.

**Cost.** One note, of a few bytes for each run of numbers. It is written again at each such announcement.
