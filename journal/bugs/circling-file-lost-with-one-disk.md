# A file that circled between two sensors was lost with its source

**Found by** the tester of the fixes to links, a model. While [custody circled](custody-circles-after-restarts.md), the source's neighbour filled its store and evicted pieces of five files. The source then burnt, and at most two files arrived.

**Cause,** by reading. The neighbour kept handing custody back, which left its copy a spare. It seems never to have become the mirror, since a node is not asked to mirror pieces that are on their way to it.

**Fix and test.** Those of the circling, which that test shows; no test in the repository plays the eviction. With the fix the tester's script evicts nothing and delivers all five files, in three runs of three. Without it, 51 pieces were evicted.

**Not changed.** By reading, `on_one_disk` counts any neighbour's copy as a second disk, even a spare. So it said 0 here.
