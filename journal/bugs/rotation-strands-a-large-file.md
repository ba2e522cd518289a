# A rotation stranded a file that fits its destination only once

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** A post's old key was revoked while its file of 450 kB was unread, or half sent, at a sensor with 1 MB. The file never arrived.

**Cause.** The old pieces kept their room in the quarantine until the whole new copy was held. A message gets room whole or not at all, so that copy was never begun.

**Fix.** A piece that has a copy in the quarantine needs no room of its own when its message begins (`inbox/reserve.rs`). While the store is over 55% full, each old piece goes as its new one is stored.
The quarantine already read a version through the pieces in force, so the file can be taken whole meanwhile.
Dropping the whole old version at the first new piece was simpler, but would lose the file if the source then burnt.

**Test.** `a_file_that_fits_only_once_takes_the_room_of_its_quarantined_copy`, and the script of this name.

**Cost.** It bred [another bug](half-a-new-copy-spoils-a-quarantined-file.md), since mended.
