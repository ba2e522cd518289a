# A link whose delay rose all but stopped

**Found by** the tester of the links, a model, on real processes behind a proxy. The delay of an idle link of 1 Mbit/s rose once from 2 ms to 300 ms.
A minute later 240 readings took 73 to 95 s. With that delay from the start they took 1 s.

**Cause.** The meeting kept its old shortest round trip, so the governor took every answer for a queue and cut the pace to a frame in 8 s. The way out
needed 30 s and a smoothed variation under 10 ms. That takes dozens of samples, and the cuts left few.

**Fix.** `meeting/lateness.rs` replaces that rule. A run of late round trips that lasts 10 s and three flights is the path's own delay, if it varies by less than
a fifth of the rise, or if the node hears three others at most and its peer meets eight at most. The shortest of the run becomes the link's shortest. The longest,
plus the run's spread, counts as timely until 32 flights show less.

**Tests.** `delays.rs` in the link's tests, on 20 seeds with and without loss. The longest waits, on 1 Mbit/s:

| the delay each way rises to | a backlog of 240, before | after | tasks sent meanwhile, before | after |
| --- | --- | --- | --- | --- |
| 100 ms | 56 s | 4 s | 53 s | 10 s |
| 300 ms | | 7 s | | 14 s |
| 1 s | | 24 s | | 27 s |

**What failed.**

- Five flights were too many. A throttled link gives a sample every 12 s, so a rise to 1 s took 45 s.
- We first believed any run of 10 s, guessing that no queue outlasts everybody's cuts. `scenarios/heal-storm.toml` then never drained, and had 137,000 late readings
  instead of 53,000. A trace showed why: [its queues stand for minutes](../shared-channel-gridlock.md). Of its 6,708 link ends, 5,700 have such a run, and 3,100 have one of 30 s.
  So waiting longer is no cure. But only 50 have a run that varies by under a quarter, and only 55 have one while they hear three or fewer.

**Cost.** None in format. A queue that three neighbours keep up for 10 s is believed, and then drains more slowly. In `sim`:

| | 0.3.0 | just before this fix and its fellows | with them |
| --- | --- | --- | --- |
| `scenarios/heal-storm.toml`, drain on seeds 1 to 4, s | 121, 125, 109, 136 | 122, 131, 116, 126 | 135, 120, 119, 140 |
| `scenarios/copy-pressure.toml`, seed 1: MB; readings late | 279; 14,154 | 320; 14,893 | 310; 13,506 |
| the reference `copy-pressure`, seed 1, MB | 98 | 102 | 104 |

The storm's mean is 4 s longer, which is within the spread of its seeds. With the new belief switched off it matches the middle column exactly.
On seed 1 of eleven other reference workloads, from `camp` to `fire-day`, bytes are within 0.4% of 0.3.0's, and the p99 waits that we compared are at most 1.1% or 0.11 s longer.
