# What a calm modem need not wait for

## The problem

On `quiet-night`, the slowest readings and tasks are simply those of the longest chains, of up to 20 hops. A reading took 53 ms a hop, of which its frame and the modem's delay are 32.
A task of two frames took about 125 ms, since it waited for an invitation between them. On `order`, all the readings that take over 2 s are from the first 30 s. Each flow's first reading takes two frames too,
and 60 of those fill a chain.

## What each change gains

The cold starts are the first 40 s of `order`. The night is 400 s of `quiet-night`, seed 4, with 150 more tasks.

| | readings over 2 s, seeds 1 and 2 | night: mean of readings, s | their p99 | mean of tasks, s |
| --- | --- | --- | --- | --- |
| before | 285; 417 | 0.26 | 1.30 | 0.65 |
| two frames go as a pair, and no poll follows a finished burst | 221; 322 | 0.27 | 1.36 | 0.55 |
| and a relay passes on before it replies, below a load of 0.15 | | 0.21 | 1.17 | 0.51 |
| **the same below 0.3** | | 0.20 | 1.03 | 0.50 |

The first two were not measured apart. The poll was a bug: only a burst's first frame counted as proof that its invitation had been heard, so the second marked its sender as waiting again.

Pairs and passing on first apply only where a frame takes up to 60 ms. On LoRa the delay is a twentieth of a frame, so there is little to gain, and we did not try them there.

## What failed

Passing on first gained nothing at first. The custody signal was due too, and went in a frame of its own ahead of the reading.

## What is left

- A task still meets readings that come the other way from two hops on, and each such collision costs it 100 to 400 ms. That makes the p99 of tasks on long chains.
- In a cold start, a third of the slow readings wait for their source's first meeting, since a hub needs 6 to 10 s to meet 12 sensors that cannot hear each other. Most of the rest wait in chains behind other flows' patterns.
  A p99 of 2 s allows only 140 slow readings, which is what the sensors make in 4 s.
