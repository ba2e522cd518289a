# Simulating a connected mesh on several cores

## The problem

[Islands](sim-islands.md) give nothing when the mesh is whole. `fleet-x10` ends with all 41,620 nodes joined for 180 s,
and had never been played to its end. On one core the first 10 s of the join were not over after 7 minutes.

## Options

| option | |
| --- | --- |
| Cheaper events | The profile is flat. The router's floods are about 30% in the join, so even free floods would not do. |
| Fewer events | The join does send [more than it should](roll-calls.md), but much of that is needed, and the simulator has to be able to show it. |
| Cut the air into regions as well | A half-duplex radio makes a sender wait for its receiver with no delay, so regions have no lookahead. |
| Run ahead and roll back | A node cannot be copied cheaply. |
| **Hosts side by side for a radio's delay; the air on one thread** | chosen |

Only the last was built. Nothing that is sent lands within the least delay of any radio, 2 ms here. So the air hands out
all that will land in the next 2 ms, the hosts run through it in 64 shares, and the air then takes what they sent in
order of time. The model is the same; only the order of the dice differs. Each share has its own, and there are 64 on
any number of threads, so the record is the same bytes.

## What it gave

`fleet-x10` seed 41 with `--footprint --jobs 8`, on a 32-core machine with a load average of 10 to 45:

| | |
| --- | --- |
| the whole run | 14.3 minutes; 63 minutes of processor time; 21.1 GB |
| the join | 10 minutes, on 4.7 cores |

The join was about 45 minutes of processor time. A thread that loses its core holds up the step, so a
busy machine costs more here than it does with islands.

Taking the air out of the hosts' world left `copy-pressure` the same bytes, in 7.4 s against 7.6.

## What bounds a day of the fleet

The first 4,070 s of `fleet-24h` on five threads, in seconds of wall time:

| all islands, summed | the slowest island of each span | the spans | splitting and joining | reading the disks |
| --- | --- | --- | --- | --- |
| 466 | 140 | 146 | 2.7 | 0.3 |

So it is the slowest island, of 415 nodes on average, and more than four threads gain nothing. Lockstep was not tried on
it: it has about 70 µs of work in 2 ms, which is about what waking the threads costs. That is why lockstep starts at
2,000 nodes. The threshold was not tuned.
