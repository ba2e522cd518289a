# A leaf wrote a torn word again

**Found by** the reviewer of 0.7.0, a model, by reading.

**How it showed.** It has not been seen on a chip. A write that was cut before any bit had changed read as erased, and the next start wrote there, which flash with error correction forbids.

**Cause.** A start went on in the newest page if its rest read as erased.

**Fix.** Each start begins a new page. To skip some words would not do, since the write after the skip can be torn in the same way.

**Test.** The simulated flash now remembers a torn write, so `flash::what_was_accepted_outlasts_a_cut_in_any_write_or_erase` shows it.

**Cost.** One or two erases at each start. With 64 pages of 10,000 cycles, that is some 300,000 starts.
