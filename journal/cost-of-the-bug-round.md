# What the round of bug fixes cost

Each fix's own cost is in its file under [bugs/](bugs). This is all of them together: 16b145ac against 0.5.0 (8c097293).
Later commits were not measured. They include 236908ed, which changed how many errands a small store remembers.

## One node

`cargo bench -p embermesh --bench node -- accepts backlog`, three runs each, in turn, on an idle AMD EPYC machine of 32 cores.

| each of three runs | 0.5.0 | 0.6.0 | change in the median |
| --- | --- | --- | --- |
| the disk's own syncs a second | 3,708; 3,653; 4,320 | 3,529; 3,666; 4,223 | -1% |
| single accepts a second | 1,710; 1,660; 1,838 | 1,230; 1,228; 1,371 | **-28%** |
| the same, booked | 1,426; 1,417; 1,434 | 1,248; 1,087; 1,458 | -12% |
| batched accepts, thousands a second | 84.0; 86.8; 84.4 | 78.7; 75.4; 79.7 | **-7%** |
| processor time for each, µs | 8.4; 8.1; 8.4 | 9.0; 9.5; 9.0 | **+7%** |
| with two batches in flight, thousands a second | 99; 108; 108 | 96; 107; 92 | -11% |
| booked batches, thousands a second | 63; 58; 59 | 55; 53; 67 | -7% |
| a backlog through three nodes, thousands a second | 87.8; 88.1; 86.5 | 86.5; 83.0; 87.9 | -1% |

The ranges do not overlap in the bold rows. Single accepts pay for the [second sync](bugs/last-write-is-lost-with-a-bad-page.md). The batches' loss was not profiled.
The manual used to give 111,000 batched accepts and a backlog of 113,000 for the same 0.5.0, from another occasion. So only runs that were taken in turn can be compared.

## Simulated workloads

The seeds and the method are those of [the manual](../docs/figures.md), and each cell has the mean and the worst of five seeds. The column for 0.5.0 is what the manual gave.
For `overrated`, `fringe`, `lora-valley` and `firmware`, 8c097293 was played again and gave the same numbers. These are the figures that moved by over 15%.

| worse | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| `lora-valley`, readings' p99, s | 10.7; 14.5 | 19.4; 24.8 |
| `lora-valley`, tasks' p99, s | 4.2; 5.2 | 8.4; 12.9 |
| `lora-valley`, messages that missed the 30 s | 16; 23 | 22; 33 |
| `fringe`, fresh readings' p99, s | 6.3; 7.6 | 11.3; 15.9 |
| `quiet-night`, messages that missed the 30 s | 6; 21 | 14; 47 |
| `heal-storm`, tasks' p99, s | 0.64; 0.73 | 0.64; 0.88 |
| `firmware`, readings' p99, s | 10.3; 12.6 | 10.8; 14.6 |
| `cliff.py` over three hops, tasks' worst p99 on one seed, s | 5.4 | 7.2 |
| `scenarios/copy-pressure.toml`, tasks' p99 on the best seed, s | 24 | 40 |

| better | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| `fringe`, tasks' p99, s | 0.91; 1.11 | 0.62; 1.01 |
| `quiet-night`, tasks' p99, s | 18.5; 27.4 | 17.2; 18.2 |
| `firmware`, tasks' p99, s | 5.0; 9.7 | 4.3; 6.4 |
| `scenarios/copy-pressure.toml`, late readings | 121 to 2,562 | 90 to 1,335, and 146 from a holder on one seed |
| idle control among 200 nodes, share of the channel | 6.2% | 4.3% |

**The LoRa valley is a real cost.** Its readings' p99 is worse on all five seeds. Most of that was there at 60e85672, which gives 17.3 s for readings, 6.1 s for tasks and 18 late messages.
Two fixes recorded such a price on other seeds: [slow modems no longer saturate](bugs/slow-modems-saturate.md), and [first readings get a second copy sooner](bugs/first-readings-wait-for-their-turn-to-join.md).

**The fresh readings of `fringe` are worse on four seeds of five,** and its bytes rose from 1.67 to 1.77. The drain is as before. 70caa6a3 gives exactly the figures of 0.6.0, so the cause lies between 8c097293 and that commit. It was not traced.

The other rows rest on a few events or on one seed, and may be chance. The late readings of `quiet-night` are 0, 3, 0, 18 and 47, and were not traced.

Every other figure of `camp`, `staging`, `overrated`, `echo`, `satellite`, `real-storm`, `heal-storm`, `heal-narrow`, `flap`, `order`, `firmware` and `scenarios/heal-storm.toml` is within 15%, and most are within 5%.
The judge finds no broken promise on any workload, apart from late readings in `lora-valley` and `quiet-night`, and those that it excuses as over capacity.

Of the 80 overloads from seed 2000007000, four fail: 2000007015, 019, 066 and 067. All four fail on 8c097293 too. In 019 and 067 some readings have not arrived by the end, which the search of 0.5.0 called a delay, and that of 0.6.0 counts under "a loss or a wrong answer".

## Not measured

There was no time for the days of patrols (`fire-day`, `real-day`, `slow-day`, `joined-day` and `frugal-day`), `frugal-storm`, `frugal-fleet`, `quiet-night` without sleep, `order` without its group,
the fleet on real processes, the posts' picture, the heap or the flash. The manual keeps their earlier figures and says so.
The days matter most, because this round changed where carriers leave copies.

## The heal storm on real processes

The tester of the last check, a model, ran it five times on a machine that others were loading. It drained in 79 to 115 s, and three runs had late readings, two of them with no warning from the emulator.
On the idle machine, one run of 0.5.0 then took 63 s and one of this release 67 s, and both kept every promise. The nodes used 1.75 cores against 1.47. So load is the likely cause, but one pair of runs does not prove it.
