# Still open: a large task misses its second disk on a full link

**Found** by the fault search. Two posts have 292 kB for each other over 20 kbit/s with 10% loss and late frames, and one burns after 148 s. Its first task of 64 KiB is short of up to four pieces in 13 timings of 60.

**Cause.** The link could move 266 kB at best, so something must stay on one disk. It moves about 190 kB, and that end's half is just what its task and its 100 readings need.

**What failed.** More credit and other shares of the lanes were [tried before](../second-copies-behind-tasks.md). Sooner repeats of missing frames (`experiments/late-frames.patch`) gained one piece in 33 and left 8 timings
of 60, and they slowed a lone task on a far link past its limit. Putting the task ahead of the readings would lose those instead. Refusing cannot help, since all was accepted before the two met.

**Test.** `the_first_large_task_crosses_a_link_that_could_just_carry_it`, in `crates/lab/tests/promises/slow_links.rs`, is expected to fail.
