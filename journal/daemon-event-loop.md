# The process around the node

The shell has to serve two ends at once: 1.4 MB and almost no CPU on an idle sensor, and 100,000 messages a second on a
post. All figures are from `cargo bench -p embermesh --bench node` unless said otherwise, with 300 B messages, on a
32-core AMD EPYC VM with ext4. The machine was shared, at load averages from 35 to 140, and its own rate of appends with
fdatasync moved between 264 and 3,226 a second. So rates are given as ranges, with CPU time beside them.

## One thread, and a second only while committing

The node, its radios and the HTTP server share one current-thread tokio runtime. Commits go to tokio's blocking pool,
whose thread ends after 10 idle seconds. There are no locks, and a request reaches the node through one channel.

| figure | measured | target | dtn7 0.21, same run |
| --- | --- | --- | --- |
| idle PSS among 1,000, each with neighbours and two waiting reads | 0.69 and 0.74 MB | 1.4 MB | 1.80 MB, among 100 |
| accepts/s, one at a time, as a share of the disk's rate (7 runs) | 0.41 to 1.43, median 0.87 | 0.5 | 556/s on sled, 4,804/s in RAM; no sync |
| accepts/s, one batch of 1,000 at a time (7 runs) | 66,000 to 95,000; 5.8 to 7.4 µs of CPU each | 100,000 | |
| the same with two batches in flight (4 runs) | 90,000 to 122,000 | | |
| backlog through three nodes, messages/s (16 runs) | 62,000 to 114,000, median about 70,000 | 100,000 | 309 on sled, 6,381 in RAM |
| its CPU time a message at source, relay, destination | about 3.6, 5.6 and 7.5 µs | | |
| bytes a message a hop | 322.4 | 330 | |
| a post with a million messages, from SIGKILL to its first page | 0.60 and 0.74 s; 81 MB at most | 2 s; 100 MB | |
| a 256 MiB file through three nodes, peak RSS of the worst (12 runs) | 23 to 28 MB | 32 MB | |

Both throughput targets were missed in most runs. On tmpfs, one batch at a time gave 118,000 and 122,000 a second, so
there the difference is the wait for the sync. The backlog gave 71,000, 73,000 and 123,000 on tmpfs, so its spread is
not the disk's. In the fast run the destination's thread was on a core for about 87% of the time, which is the real
ceiling. The slow runs used the same CPU time, so they were waiting, probably for a core; that is not proved.

The first run of the file benchmark did not end within 100 s, at a load average above 100. It has not happened again,
and the cause is not known.

## What turned out not to matter

- **Relocations and allocator arenas.** The plan was to link without PIE and cap glibc's arenas. A lone process around
  a stub node had about 390 kB of private dirty pages: 116 of relocations, 136 of heap and 40 of stack. That leaves
  enough room, so ASLR and the default allocator stay.
- **Batched socket I/O.** In a profile of the backlog run, the busiest symbol on the destination's thread (BLAKE3) has
  9% of it, JSON escaping 7%, decryption 4% and Base64 3%. No part of the kernel's UDP path is near the top, so there is
  no `recvmmsg` or GSO.
- **Starved clients.** A node that never ran out of datagrams yielded to its HTTP tasks only when tokio's budget was
  spent, and this looked like the cause of the slow backlog runs. It now yields on every turn in which it did not sleep.
  Alternating runs gave 109, 67, 76 and 69 thousand a second before, and 79, 69, 76 and 69 after: no gain. The change
  stays because it bounds a client's wait at one turn.

## Timers

The link paces frame by frame, so a late timer is idle airtime. Lateness over 1,500 sleeps of 0.1 to 2.1 ms, twice each,
in a small program around `alarm.rs`:

| timer | median | p99 |
| --- | --- | --- |
| `tokio::time::sleep` | 1,142 and 1,169 µs | 2,037 and 2,012 µs |
| `timerfd` in the same epoll set | 75 and 86 µs | 157 and 160 µs |

A 1,200 B frame lasts 0.1 ms at 100 Mbit/s, so it is `timerfd`. That ties the daemon to Linux. It runs on
`CLOCK_BOOTTIME`, so that a sensor which suspends does not think its messages younger than they are.

## The cost of the commit thread

On tmpfs, where a sync is free, one client gets 9,400 to 10,700 accepts a second: about 100 µs each, for HTTP and four
wake-ups. `strace` shows one `fdatasync` for each. So half of the disk's rate holds on disks up to about 10,000 syncs a
second. Committing on the node's own thread would save two wake-ups. It was not built, because one slow sync would then
stop the radios, and flash stalls without warning.
