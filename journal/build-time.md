# The time that a build, CI and a simulated fleet take

## The problem

On 32 cores a release build of 0.6.0 took 370 s, CI took 1,924 s, and `sim` needed 850 s for `frugal-fleet`. The aims were
120, 900 and 200. The build met its aim, and the simulator did not come near. CI's time below is an estimate.

All machines were AMD EPYC, with 32 cores. Each build was timed once unless two times are given, always from nothing.

## The release build

These ran on 16 cores, and the first two while tests were being built on the other 16. Speeds are user seconds, in three runs.

| | build, s | its processor time, s | `copy-pressure` | 100 seeds |
| --- | --- | --- | --- | --- |
| 16 code units, thin LTO | 194 | 1,779 | 70 to 73 | 7.3 to 7.7 |
| and no LTO | 169 | 1,588 | 71 to 76 | 7.5 to 8.2 |
| and all at level 2, with less of SQLite | 102 | 1,178 | 74 to 81 | 7.4 to 8.5 |

We expected the code units to be the whole cause. With 16, `post` waited 72 to 82 s for SQLite, which is one C file, and LTO made the binary
take 75 s where it takes 29. So `release` is now cargo's default, with SQLite alone at level 2 and without its text search, spatial index and
`dbstat`. Those two changes to SQLite were measured only together, at 30 s. Level 2 for the Rust cost up to a tenth of the speed, and was left out.

Packages and `cargo bench` use the profile `dist`, which is the old `release` but for SQLite.

| on 32 cores | `release` | `dist` |
| --- | --- | --- |
| build, s | **104; 99** | 355, with the benchmark and beside other work |
| code, MB | 44.1 | 38.5 |
| idle PSS of a node, MB (target 1.4) | 1.66 | 1.44 to 1.45 |
| batched accepts, thousands a second | 85 to 89 | 78 to 95 |
| 100 seeds, user s | 7.8 to 8.6 | 6.7 to 8.3 |

So a node from `cargo install` needs 0.2 MB more than a packaged one. No dependency's features were changed, since none but SQLite is on the
longest path, which is now `node`, `post`, `lab` and the binary.

## The build of the tests

`lab` had 22 test programs, each linked by itself, and cargo ran them in series. They are now modules of `promises`. That gain was not timed by itself.
The other crates' programs link little, and were left. `promises` also uses mimalloc, as `sim` does, which was not timed either.

| `cargo test --workspace --no-run`, on 16 cores | s | processor time, s | disk, GB | 100 seeds, user s |
| --- | --- | --- | --- | --- |
| the dev profile | 206 | 3,070 | 8.4 | 9.7 to 10.3 |
| without debug information or incremental state | 155 | 2,335 | 1.1 | 8.8 to 9.4 |

A full CI run uses the second, which takes 109 s on 32 cores. Its backtraces lack line numbers, though a panic still names its own line.
The two settings were not timed apart. Incremental state was four fifths of a target folder in use.

## CI

No log of a run had been kept, so we timed parts, on a machine with a load of 50 to 100.

| | waited, summed, s | processor time, s | the longest, s |
| --- | --- | --- | --- |
| 265 scripts of mended bugs | 13,182 | 900 | 370 |
| 25 scripts of open bugs | 1,644 | 84 | 254 |
| `lab`'s 1,134 tests | about 3,100 | | 248 |
| 17 of the fixed ranges of seeds, from a fiftieth of each | | about 2,300 | |

The scripts hardly use a processor, yet they ran after the Python tests, and the open bugs after them. Each now has a lane. Dealt out as pytest does it,
the mended bugs would take 785 s on 24 workers, 558 s on 36 and 630 s on 48. We chose 36. Sorting them longest first was not
done, since pytest gives each worker two neighbours in the list, and so would put the two longest in series.

Simulations run at a lower priority than real processes. The seeds use 48 threads where they used 192, since a starved seed once met the search's watchdog.
The check of two faults is no longer held to eight. Old releases are built from the start, in one target folder, and so share their dependencies.

The build and the mended bugs then make 11 minutes, and more while old releases are built beside them. We guess that all the steps need 17,000 s of processor time, which is nine minutes of the machine.

## The simulator

`frugal-fleet`, seed 1, is 146 million events and 4,500 s of processor time. On 32 cores that bounds a run at 140 s. The profile of its first half is flat:

| node | link | routing | `malloc` | B-trees | simulator and air | other |
| --- | --- | --- | --- | --- | --- | --- |
| 25% | 23% | 7% | 6% | 6% | 5% | 28% |

No function has over 3.6%. One thread read every node's disk at each round of inspection, while the others waited. All threads now do so.
Run side by side, once, the fleet took **967 s before and 897 s after**, with the same digest and record.

The run keeps only five cores busy, since each span of 10 s waits for its slowest island, as [sim-lockstep.md](sim-lockstep.md) found.
To reach 200 s, that island must run on several threads. Its hosts draw on one set of dice, so that changes every result, and the trunk's
delay of 2 ms leaves little to do in a step. It was not tried.
