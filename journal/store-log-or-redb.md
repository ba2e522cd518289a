# A log of our own, or redb

## The problem

A node's storage must commit atomically, stay under a hard cap as small as 128 KB, keep working when full, confine
damage, spare a sensor's flash, and run 40,000 times over in the simulator. An embedded database gives the first for
nothing. Is the rest worth writing a store for?

## What was built

`LogStore`, and `RedbStore` (redb 5.0.1) behind the same trait. Both keep changes in memory and commit them in one
transaction. redb has ascending keys, its best case, a 4 MiB cache, and default durability. fjall was not tried.

With `experiments/redb-store.patch` applied, `cargo build --release --features redb` gives a binary whose real nodes run on redb.
redb's file is on the same `Disk` as the log, so `run` can cut its power. The two builds cannot read each other's
folders. `sim` always uses the log, since a simulated commit takes the same time whatever is in it.

## On the workloads

`embermesh run`, seeds 1 to 3, at a440e4e with the adapter, on a shared 32-core machine with a load average near 25. The
storms alternated, and the other twelve runs were made at once. Waits and verdicts are the reference judge's.

| | log | redb |
| --- | --- | --- |
| **heal-storm**: drain, s | 45.3, 44.0, 59.4 | 44.6, 41.9, 58.9 |
| task p99, s | 0.70, 0.75, 1.00 | 0.71, 0.80, 0.86 |
| accept lag p99, ms | 10, 11, 12 | 8, 7, 10 |
| the nodes' CPU, cores | 0.56, 0.68, 0.79 | 0.58, 0.72, 0.88 |
| a node's peak PSS: median; most, MB | 1.2; 12 to 14 | 1.5; 17 to 21 |
| written to disk, GB | 1.9, 2.0, 2.3 | 4.5, 4.9, 5.3 |
| **flap**: last file, s | 285, 286, 293 | 287, 286, 290 |
| task p99 over the floor, s | 0.38, 0.33, 0.24 | 0.26, 0.26, 0.28 |
| a node's peak PSS, most, MB | 6 to 7 | 14 to 15 |
| largest data folder; written to disk, MB | 15; 97 | 38; 371 |
| **chaos**: task p99 over the floor, s | 5.9, 7.1, 12.2 | 5.9, 7.1, 7.3 |
| a node's peak PSS: median; most, MB | 1.1; 3 to 6 | 1.4; 8 to 11 |
| written to disk, GB | 0.38, 0.39, 0.41 | 1.9, 2.2, 2.1 |
| nodes over their 4 MB cap | none | none, **3**, **6** |
| anything else broken, in all nine runs | nothing | nothing |

The radios bound all three workloads, so the store does not show in any wait: redb is as fast, and drained each storm
1 to 5% sooner. It writes two to five times the bytes, and its file reached 4.7 MB or more under a cap of 4 MB. Part of
its bytes are ours: `Disk` extends a file with real zeros, where redb would leave a hole. Of the 144 power cuts on
each side, only one met an unsynced write, so these runs say little about torn commits.

## On the store alone

The figures are from `examples/measure.rs` with 350-byte records, on a 32-core AMD EPYC virtual machine with ext4 and no
journal. Other work was running, so times are ranges over three alternating runs (two for 1,000 processes; one for the
full stores). Bytes are from `/proc/self/io`, and syncs from `strace -c`. Here redb had its own file backend.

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

The log. The cap decides it: redb broke that promise on two of three seeds of chaos, and with both stores holding records
up to 80% of the cap, its file reached 4.3 and 2.1 times the cap. A copy-on-write tree needs new pages even to delete, and
we found no bound that we could promise. Flash wear is second: five times the pages for each reading. We did not
test redb under damage or on a full disk.

## Wrong guesses

- We expected the log to win everywhere. A single commit's latency is about level, since both make one sync, and the
  log's threefold batch rate buys nothing behind a 20 Mbit/s radio.
- In a full 128 KB store with random removals, redb is five times faster. The log's segments are then 8 KB, so most
  commits create and delete a file, and each of those costs a sync of the folder. Reusing files would cut that. It was left:
  3,000 records/s is a 128 KB store turned over eleven times a second.
- A nearly idle log is larger than redb's file, because of its 256 KiB reserve and 128 KiB segments.
