# Open: old files circle an island on every flight of a drone

**Found by** a tester of the fixes, a model. It came with [the last resorts beside carriers](stranded-beside-carriers.md); 0.3.0 does not have it.

**Showed as** 10 to 20 MB on air for each flight along eight sensors, which held 2.1 MB of files for a post that was away. The drone had the files already. It begins when they are 20 minutes old.

**Cause.** We first blamed the copies that a sensor gives to its uplink. With that rule off, the fourth flight moved 11,119 pieces, and with it on 9,172. A count by purpose showed that over nine tenths are lifts.

When the drone leaves, the last sensor takes custody back. It has evicted its spares, so it returns them to the sensor before it, and so on to the mirror.
What is 20 minutes old is lifted toward any carrier, so the mirror sends it all again. Only the last sensor hears that the drone has it.

**Not mended.** A pause after such a return would pass the test, whose flights are a minute apart, and would do nothing for real ones.
A cure must remember which carrier has which pieces. But those offers also fetch receipts, and mend a carrier's lost copy. We did not build it.

**Test.** `storms::old_files_lie_still_on_an_island_whose_drone_has_them`, expected to fail.
