# Staying under the cap, and living on a full disk

## The problem

In a log, removing a record and compacting both need space before they free any. A store that is allowed to fill cannot
get out again, which is how full nodes come to halt in the field.

## The design

- **A record pays for its removal when it is put.** Of its 16 bytes of overhead, 4 are for a tombstone. Tombstones are
  ranges in varints, so the worst pattern (every other record) stays within that, and a run costs a few bytes in all.
- **Compaction's room is set aside**: one segment, at most 1/16 of the cap. Garbage is held to the 9% or more that is left
  beside the records' 80%, so a settled store always has exactly `capacity - used` free.
- **The emptiest segment goes first, not the oldest.** A ring would be simpler, as its tombstones never need carrying
  forward. But a full relay with a stuck backlog would copy the whole backlog round to reclaim the space of passing traffic.
  The ring was not built. A test holds that case to under 1.2 bytes written for each byte put.

The price of the exact free space is copying. In a store kept full with random removals, the worst case, a 350-byte record
cost 1,766 bytes written at a 128 KiB cap and 2,337 at 4 MiB.

## What failed

- **The cap was passed after a crash.** The power failed between a compaction's sync and its deletions. The reopened store
  held both originals and copies, and the next compaction took its room a second time. Opening now finishes the deletions.
- **One large commit wedged a full disk.** It went into one segment nearly as large as the 1 MB disk, which could never be
  copied. Commits are now split at 1/16 of the free disk or 2 MiB, unless segments are already larger.
- **A reserve of one segment was too small**, by arithmetic: while tombstones eat into it, no segment becomes empty enough to
  copy into what is left. It is now twice the largest segment. With that change alone a 20 MB store took 37 MB after one huge
  commit, which is why commits are also split at 2 MiB.

The full-disk test also passes on a real 4 MB tmpfs and a real 8 MB ext4, with another file taking every free block between commits.

## Writing zeros ahead

A sync that lengthens a file also commits the file system's journal. So a small commit that reaches the end of its file
adds 32 KiB of zeros, and the next ones overwrite them. Measured with the `sensor` experiment of `examples/measure.rs`,
with the zeros turned off by hand, on a shared virtual machine:

| file system | | with zeros | without |
| --- | --- | --- | --- |
| ext4 with a journal, on a loop device | median commit, three runs | 574 to 744 µs | 1,489 to 1,637 µs |
| | device bytes a commit | 5,390 | 17,840 |
| | 100 processes, 200 commits each | 1.70 and 1.74 s | 2.00 and 1.91 s |
| ext4 without a journal | median commit, three runs | 185 to 326 µs | 235 to 298 µs |
| | page bytes dirtied a commit | 4,896 | 4,502 |
| | 1,000 processes, 50 commits each | 3.4 and 3.8 s | 3.3 and 3.9 s |

The first measurement was without a journal, and said that zeros were a small loss. With a journal, as ext4 has by default,
they halve the latency and cut the wear to less than a third. They stay.

## In the simulator

`SimDisk` keeps no bytes for zeros or the reserve, and asks for 8 KiB segments, so little garbage is held in memory.
`examples/simulated_fleet.rs` runs 40,000 stores with ten live readings each in 384,000 KiB, under 10 KiB a store, at 1.1 µs a commit.
