# Winning back one node's speed

`cargo bench -p embermesh --bench node` ran for 0.2.0 and for this release in turn, on an otherwise idle 32-core virtual machine whose host was not idle.
Its disk's sync rate moved between 2,300 and 5,900 a second, so only differences of over a tenth mean much. The figures are medians.

| figure | before: 0.2.0; this release (3 runs) | after: 0.2.0; this release | runs after |
| --- | --- | --- | --- |
| accepts a second, batched | 145,500; 119,000 | 141,500; **122,900** | 8 |
| one at a time | 2,449; 2,374 | 2,388; **2,100** | 8 |
| the same, as a share of the disk's sync rate | 0.54; 0.47 | 0.52; 0.49 | 8 |
| a backlog through three nodes, a second | 131,600; 108,900 | 130,300; 125,000 | 3 |
| bytes a message a hop | 319.8; 319.9 | 319.8; 319.9 | 3 |
| idle PSS, MB | 0.98; 1.19 | 0.98; 1.00 | 3 |
| restart with a million messages, s; MB | 0.69; 0.85. 85; 87 | 0.82; 0.87. 85; 90 | 3 |
| peak memory with a 256 MiB file, MB | 28; 29 | 28; 28 | 3 |

"Before" already has the mended [check of the folder](edges-disks.md#what-the-check-costs). In the four runs of each during which the host took no time away,
single accepts were 2,393 and 2,236, and batched ones 150,700 and 131,000. A full run in between gave 17% and 25% fewer than 0.2.0, on a disk that was 11% slower for this release.

| cause | remedy |
| --- | --- |
| A key now keeps its body's SHA-256, which is 5% of an accept | None for that. Base64 in SIMD saves as much: 71 ns for 300 bytes, where it took 265. |
| Each process keeps its own relocated pointers, and the binary has grown | One code unit for each crate. A release takes 150 s to build, and took 73. Fat LTO had not ended after five minutes. |
| The heap was mostly what parsing the command line had freed | It is trimmed once the node has started. |
| Each piece's age after a restart built a table of starts | One start needs none. |

`crc-fast` was tried for the store's checksums, which are a quarter of a restart. On a 360-byte record it took 134 ns against 149, and was left out.

Batched accepts are still 13% down, and the cause is not found. Side by side under `perf`, driven from Python, the node spent 9% less than 0.2.0 on them and ran as fast,
so the next places to look are the Rust client and the bytes that each commit writes for keys.

## After packing and encryption

Against 0.4.0, batched accepts had fallen to 0.63 and the backlog to 0.73. The target was 2. The benchmark's bodies are random. Shares are of one thread's samples in `perf`; the changes were not timed one by one.

| cause | share | remedy |
| --- | --- | --- |
| Noise went through Zstandard, and patterns were learnt from it and tried | 27% of a source, and much of its allocator's 16% | After 160 bodies that did not shrink, one with evenly spread bytes that is unlike the last is passed over. The check takes 4%. |
| At each event a relay read its whole backlog, to choose a wait that it then did not use | 52% of a relay on a busy machine | The wait is worked out only when it is set. |
| A flow's key, and the name of a shared part, were hashed for each piece | 2 to 3% of an end | The last of each is kept. |
| An arrival was decrypted three times, and a fourth when it was read | about 10% of a destination | Twice, or three times if it is packed. |
| One `pread` for each piece | about 6% of a relay | After 16 records in a row the store reads ahead. |
| A long page was encoded on the node's thread | over a tenth of a destination | It is encoded on another. |

On an idle machine, in turn, three runs each, as the median and the range:

| figure | 0.4.0 | now | ratio |
| --- | --- | --- | --- |
| batched accepts a second | 105,900 (99,000 to 126,600) | 103,200 (99,100 to 107,500) | 0.97 |
| with two batches in flight | 149,900 (147,100 to 157,600) | 131,000 (127,500 to 132,300) | 0.87 |
| a backlog, a second | 108,800 (108,100 to 119,800) | 112,300 (105,600 to 114,800) | 1.03 |
| its CPU time at source, relay and destination, µs | 4.7, 6.8, 8.5 | 4.3, 6.9, 9.4 | |
| accepts one at a time, as a share of the disk's rate | 0.38 (0.32 to 0.38) | 0.45 (0.40 to 0.45) | |

So most of the regression is gone, and the targets are missed. The profiles are now flat: nothing but the link's cipher, at a relay, has over 7%.

**The roofline.** One batch at a time is a chain: 9.7 µs a message, of which the node's threads take 6.8, and the client and the disk the other 2.9. Twice 0.4.0 is 4.7 µs, which leaves the node 1.8.
Hashing, the cipher, checksums, JSON and copying come to about a third of its samples, or 2.3 µs. So one thread cannot do it, and a batch would have to be parsed, packed and sealed on several.
A backlog at twice the rate allows each node 4.6 µs, so the relay would have to lose a third and the destination half. One accept takes 475 µs on a disk that syncs in 215.
Reaching 0.7 would leave 90 µs for HTTP and four wake-ups, which alone [took 100](daemon-event-loop.md#the-cost-of-the-commit-thread).

**A wrong guess.** A piece that already had its key was at first taken as checked. A test that changes a sealed piece showed that this moved the check out of `is_genuine`. The keyring now remembers all that the cipher was last given, and compares that.

**A task for 10,000 members** took 1.4 to 1.6 s of CPU the first time and 0.6 s later, on a busy machine. Over half of the first was key agreement, which now runs on the Edwards curve: 1.0 s.
Each member's lookup also swept all the others', which was 8%, but ending that did not show above the noise. The rest is signatures and planning, evenly spread.
A stall of 100 ms would need the group to be written over many events, and still accepted for all or none. That was not built.

**A sensor's memory** for 40,000 announced nodes was left at 10.8 MB. A decree's key and signature alone are 96 bytes, or 3.8 MB for the fleet, so no layout in memory reaches 3 MB.
A sensor would have to stop holding decrees that a post behind it may need, which calls for fetching certificates on demand.
