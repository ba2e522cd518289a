# What closing the known losses cost

Each group's own cost is in its file. This is all of them together, against 0.4.0 (38d7da7).

## One node

`cargo bench -p embermesh --bench node` on e9dbf56, three runs each, in turn, on an idle 32-core machine. The disk's own sync rate drifted from 3,700 to 5,200 a second meanwhile.

| a second | 0.4.0: median (range) | after |
| --- | --- | --- |
| batched accepts | 106,900 (90,600 to 122,700) | 105,800 (94,500 to 113,200) |
| single accepts | 1,603 (1,513 to 1,973) | 1,662 (1,338 to 1,711) |
| backlog messages | 102,600 (101,200 to 103,100) | 97,100 (82,000 to 101,500) |

Accepts are within the noise. The backlog is about 5% slower, and the destination's processor time for each message went from 9.0 to 9.7 µs. That was not profiled. A message still takes 320 bytes a hop in a backlog.

## Simulated workloads

The reference judge's p99 over the floor, in seconds, as the mean and the worst of seeds 9101 to 9103, on df2bc24. It found nothing broken and no refusal on either build, on these and on chaos.

| workload | tasks, 0.4.0 | after | readings, 0.4.0 | after | bytes on air |
| --- | --- | --- | --- | --- | --- |
| camp | 1.26; 1.67 | 1.29; 1.69 | 3.53; 3.97 | 3.51; 4.03 | +0.3% |
| staging | 25.4; 27.2 | 26.4; 27.7 | 81.7; 82.4 | 83.6; 84.2 | +3.6% |
| fringe | 1.13; 1.99 | 1.56; 2.14 | 57.4; 60.5 | 56.7; 61.3 | +1.2% |
| overrated | 2.87; 4.4 | 3.5; 5.36 | 7.24; 10.7 | 8.16; 12.7 | +1.7% |
| echo | 26.4; 27.5 | 30.8; 39.8 | 24.2; 25 | 24.3; 24.4 | +1.1% |
| satellite | 7.44; 8.17 | 7.31; 7.85 | 94.6; 94.8 | 97.7; 100 | +0.1% |
| real-storm | 1.25; 1.58 | 1.17; 1.43 | 100; 125 | 98.5; 122 | +0.3% |
| heal-storm | 0.629; 0.681 | 0.613; 0.669 | 40.7; 58.1 | 40.8; 58.1 | +0.3% |
| heal-narrow | 0.694; 0.885 | 0.843; 1.14 | 309; 310 | 310; 311 | +0.3% |
| flap | 0.221; 0.235 | 0.241; 0.287 | 0.986; 1.02 | 1.14; 1.29 | +0.0% |

A seed's p99 for tasks is a few events, and four more bytes in each reading shift every later timing. So the rises of a tenth or more may be chance, but three seeds cannot show that, and they were not traced.

## The fault search

On the same 20,000 full-store seeds from 874000000, 0.4.0 fails 10 and this build 15. Neither loses a message there. 0.4.0 misses one expiry report.
The window for readings has a price: a source with room refuses for over 30 s in 3 of those seeds, where 0.4.0 does in none, and in 7 of 100,000 ordinary ones, which all pass on 0.4.0. The one that was shrunk (640031061) has a link with 60% loss.
The search counts a wrong refusal under "a loss or a wrong answer". It loses nothing, and is listed as a stall.
