# A log of our own, or redb

## The problem

A node's storage must commit atomically, stay under a hard cap as small as 128 KB, keep working when full, confine
damage, spare a sensor's flash, and run 40,000 times over in the simulator. An embedded database gives the first for
nothing. Is the rest worth writing a store for?

## What was built

`LogStore`, and `RedbStore` (redb 5.0.1, feature `redb`) behind the same trait. Both keep changes in memory and commit
them in one transaction. redb has ascending keys, its best case, a 4 MiB cache, and default durability. fjall was not tried.

The figures are from `examples/measure.rs` with 350-byte records, on a 32-core AMD EPYC virtual machine with ext4 and no
journal. Other work was running, so times are ranges over three alternating runs (two for 1,000 processes; one for the
full stores). Bytes are from `/proc/self/io`, and syncs from `strace -c`.

| | log | redb |
| --- | --- | --- |
| puts/s, 1,000 a commit | 612,000 to 950,000 | 171,000 to 309,000 |
| puts/s, 3,000 a commit | 730,000 to 1,309,000 | 210,000 to 323,000 |
| a million records: files | 377 MB | 570 MB |
| a million records: open and scan, cached | 0.41 to 0.47 s | 0.82 to 1.05 s |
| a million records: heap | 12.5 MB | 25.5 MB |
| sensor (a put and a removal a commit): median commit | 185 to 326 µs | 317 to 489 µs |
| sensor: bytes written a reading | 809, half of them zeros | 20,801 |
| sensor: page bytes dirtied a reading | 4,896 | 24,580 |
| sensor: writes and syncs a reading | 1.11 and 1.006 | 6.0 and 1.002 |
| sensor: heap | 36 KiB | 204 KiB |
| sensor: largest size of the files | 427 KB | 74 KB |
| 1,000 sensor processes, 50 commits each | 3.4 and 3.8 s | 8.4 and 10.8 s |
| 131,072 B cap, kept full, random removals: largest size | 123,692 B | **561,152 B** |
| the same: records/s; syncs a record; bytes written a record | 3,272; 0.72; 1,766 | 15,828; 0.10; 6,347 |
| 4 MiB cap, kept full: largest size | 3,767,359 B | **8,916,992 B** |
| the same: records/s; bytes written a record | 30,025; 2,337 | 11,922; 8,018 |

`dd oflag=dsync` with the same 362 KB writes ran at the equivalent of 1.3 to 1.7 million records/s. The log's batch rate
is mostly the disk's: it spends 0.28 s of user time on a million records. While the machine's load average was near 120,
the log fell to between 190,000 and 431,000 puts/s, and redb to between 166,000 and 191,000; those runs also timed the
benchmark's own listing of the folder.

Two rows flatter the log. Our adapter reads redb's table twice at opening, and most of redb's heap with a million records
is the adapter's table of lengths.

## The choice

The log. The cap decides it: with both holding records up to 80% of the cap, redb's file reached 4.3 and 2.1 times the cap.
A copy-on-write tree needs new pages even to delete, and we found no bound that we could promise. Flash wear is second: five
times the pages for each reading. We did not test redb under damage or on a full disk.

## Wrong guesses

- We expected the log to win everywhere. A single commit's latency is about level, since both make one sync.
- In a full 128 KB store with random removals, redb is five times faster. The log's segments are then 8 KB, so most
  commits create and delete a file, and each of those costs a sync of the folder. Reusing files would cut that. It was left:
  3,000 records/s is a 128 KB store turned over eleven times a second.
- A nearly idle log is larger than redb's file, because of its 256 KiB reserve and 128 KiB segments.
