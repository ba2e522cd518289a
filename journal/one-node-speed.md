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
