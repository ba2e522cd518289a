# Thousands and a unit raised a false alert

**Found by** the tester of the last fixes, a model. `1.013,25 hPa` met `p < 900`. No release has this bug.

**Cause.** The rule for a point between thousands counted the unit as part of the fraction.

**Fix.** The unit is cut off first.

**Test.** `numbers_are_read_as_devices_write_them`.

**Cost.** None is known.
