# The reserve of a small store

**Problem (K59).** With a cap under 8 MiB, a store on a disk that another program kept full stopped freeing room. At 96 KiB it stuck after 51 removals on the simulated disk, and after 31 on a real tmpfs.

**Cause.** Compaction needs a reserve of two segments, and a segment is up to 7/128 of the cap. The reserve was held to 1/32, since it counts toward the cap.

| option | disk held while empty, at a cap of 4 MiB | verdict |
| --- | --- | --- |
| As it was | 128 KiB | It sticks. |
| Allocate the whole cap, and reuse the files | 4 MiB; 17 GB for `run` with 4,162 such nodes | Not built. Recovery reads a segment's length as evidence of damage, so reused files need a new format. Copy-on-write file systems keep no such promise anyway. |
| Let the reserve hold the cap's idle shares | 256 KiB | **Chosen.** |

The shares for a commit's copies (1/16) and marks (1/64) are empty between commits. With the reserve's own they make 7/64, which is exactly two segments. A commit that needs them shrinks the reserve first, so the files still never pass the cap.
Only a nearly full store pays for that, with one more truncation and allocation in such a commit. The simulated reserve is a number, so it costs no memory.

**Result.** Stores of 96 KiB to 1 MiB drain to the last record, in random order and with records of 40 to 2,100 bytes, while the disk is filled before every commit. So do those up to 4 MiB on a real tmpfs. 1,500 full-store seeds pass.

**Left, at every cap.** The reserve is released just before the write that needs it. A program that takes the space in that instant wins. Only files that are never released would stop that, which belongs with a layout for flash.
