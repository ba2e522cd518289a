# A carrier's spares shut out a file that was addressed to it

**Found by** the outside audit's `field`, at seed 30011, twice in two runs. A file of 256 kB waited on two disks before a drone with a cap of 512 kB, which had 332 kB free.

**Wrong guess.** We first wrote that the file did not fit. It missed its level by a few kB, while the drone carried 66 kB, nearly all of it spares.

**Cause.** Spares were evicted for a node's own messages, or when the store was half full. A large arrival asks for all its room at once, and so was refused while the store was a fifth full.

**Fix.** A refusal evicts spares for the smallest refused message, if that would then fit. Evicting for every refusal was rejected, since one file that can never fit would keep a carrier empty of tasks.

**Test.** `a_carriers_spares_make_way_for_a_file_that_fits_without_them`.
