# Open: old files circle an island on every flight of a drone

**Found by** a tester of the fixes, a model. It came with [the last resorts beside carriers](bug-stranded-beside-carriers.md); 0.3.0 does not have it.

**Showed as** 10 to 20 MB on air for each flight along eight sensors, which held 2.1 MB of files for a post that was away. The drone had the files already. It begins when they are 20 minutes old.

**Cause, from reading.** A sensor copies what is late to its uplink, which turns as the drone moves. The files do not fit among a sensor's spares, so it evicts them, and wants them again on the next flight.
Nothing asks whether the carrier has them.

**Not mended.** Nothing was tried. Without that rule, files are stranded between carriers that share only an island.

**Test.** `storms::old_files_lie_still_on_an_island_whose_drone_has_them`, expected to fail.
