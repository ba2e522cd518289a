# A drone showed a moved sensor's alert at the old place

**Found by** a tester, a model, who followed the steps that `enrol` printed.

**Cause.** A sensor signs the position in its own row into each alert. `enrol` wrote the new row, but said that a deployed node needs no restart, and named only posts and trucks.

**Fix.** It names the sensors that have moved, and the file to copy to each. A drone has no list on purpose, so only the sensor can tell it the place.

**Test.** The script `moved-sensor-alert-at-old-place.sh`.
