# Large layers were late through small stores

**Found by** the fault search. Layers of 300 kB took over 30 s to cross a row of posts with stores of 4 MB.

**Cause.** Such a store lets the picture have about 100 kB under way to one post. That post sent its notice after 96 pieces or 1.5 s, so the sender
mostly waited.

**Fix.** The picture's flows get a notice after each full answer of 32 pieces.

**Test.** `large_layers_cross_a_row_of_small_stores_in_time`. Both cases pass at 12 of 12 timings, and so do 500 unused seeds from 9000800000.

**Cost.** One more notice for each 32 kB of the picture.
