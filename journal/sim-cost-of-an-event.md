# What a simulated event costs, and what was worth removing

## The problem

`fleet-day` was recorded at 29 to 37 minutes of processor time, against a target of 15 on one core, and every routing
experiment waits on it.

The first finding was that half of the miss belonged to the machine. The same commit (140609f) took **14.0 minutes** on
a 32-core AMD EPYC with a load average of 10 to 40, where the old figures came from one with 40 to 400. Processor time
is not independent of load when the work is cache misses.

## The profile

`perf` over the whole of `fleet-day` seed 1, 162 million events. No function but `malloc` had over 4.2%.

| node | `malloc` | link | B-trees | ciphers | range sets | curves | simulator and air | store and CRC | router | other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 21% | 14% | 13% | 6% | 5% | 5% | 4% | 6% | 5% | 4% | 17% |

A cut of the first 400 s misleads: handshakes are a fifth of it and the allocator less, since the heap is still young.
The checker, the floor and the report together took 6 s.

## What was tried

Each change leaves the record the same, byte for byte. Times are user seconds for the first 400 s, and the rows of one
block ran at the same moment.

| | s | kept |
| --- | --- | --- |
| glibc's allocator | 28.4 | |
| the same with huge pages | 27.8 | no |
| jemalloc 5.3, preloaded | 26.7 | no |
| mimalloc 2.0, preloaded; with huge pages | 27.1; 25.9 | as mimalloc 3 |
| | | |
| thin LTO | 26.9 | yes |
| fat LTO and one codegen unit | 25.6 | no: 5%, for about two more minutes in every release build |
| mimalloc, shared signatures, one-pass subtraction, no lock for free space | 22.9 | yes |

With those, the whole day took **10.4 minutes on one core and 3.7 GB**, with `--footprint` on. At 1dc1b54, with new
routing and a load average of 30 to 50, it took 13.9 minutes and 2.6 GB.

- **mimalloc only in `sim`.** As the binary's only allocator it took an idle node from 0.9 MB of private memory to
  4.7 MB, and a relay's peak during a 256 MiB file to 36 MB; the limits are 1.4 and 32. So `embermesh-heap` starts as the
  system's allocator and switches once. Asking which of the two made a block costs 0.5 to 1%.
- **Signatures.** A thread already remembered those that it had checked. Now the process also remembers those that it
  makes, so a simulated notice is signed once and never checked on the curve. A forged one is not in the table, and
  is checked as before. The table has a fixed size, which also took a sensor's bound from 4 MiB to 8 KiB.
- **Zeros.** Recovery looked for an entry at every byte of the zeros ahead of the log's end. That was nothing in a
  fleet's day and 7% of the fault search, which opens a copy of a disk after every commit.

## Wrong guesses

- We expected repeated signature checks and Diffie-Hellman to dominate. Sessions outlive meetings, so all curve
  arithmetic was 4%.
- `crc-fast` for `crc64fast`: no faster at our sizes (88 against 60 ns at 350 bytes, 18 against 25 ns at 30).
- We expected the simulator's own loop, timers and air to matter. They are 6%.

## What is left

An event costs about 4 µs, nearly all in the node and the link, spread over hundreds of functions. What would help
now is fewer events, which is the protocol's matter.

A connected mesh is the subject of [sim-lockstep.md](sim-lockstep.md).
