# The baseline, and what was gained on it

The tag `baseline` is c6ad5af. All figures are the reference judge's, on 32-core AMD EPYC virtual machines.

## Where it stood, on seed 1

The judge found nothing broken in any of these. On fire-day and slow-day, `sim` itself exited with a failure.

| workload, under `sim` | MB on air | readings: mean wait ÷ floor | tasks: p99 over the floor; missed | other |
| --- | --- | --- | --- | --- |
| valley | 4.6 | 1.38 | 7.8 s; 1 | |
| flap | 53.7 | 0.40 | 0.27 s; 0 | last file at 329 s |
| heal-storm | 768 | 1.60 | 1.4 s; 0 | drain 45.0 s, 1.42 of its floor |
| heal-narrow | 968 | 6.37 | 1.1 s; 0 | drain 320 s, 1.38 of its floor |
| copy-pressure | 127 | 1.02 | 17 s; 2 | |
| chaos | 73 | 1.65 | 21 s; 23 | |
| fire-day | 600 | 1.20 | 1,574 s; 25 | |
| slow-day | 262 | 1.69 | 2,042 s; 56 | |

These ran as real processes on a machine whose load average was 100 to 400, so their times are pessimistic.

| workload, under `run` | MB on air | readings: mean wait ÷ floor | tasks: p99 over the floor; missed | other |
| --- | --- | --- | --- | --- |
| valley | 5.9 | 1.39 | 7.7 s; 1 | |
| flap | 53.8 | 0.39 | 0.42 s; 0 | last file at 334 s |
| heal-storm | 776 | 1.89 | 6.4 s; 0 | drain 53.2 s, 1.68 of its floor |

## Against 22d1477

The two commits ran alternately, three times each, under `sim`, on a machine that ran nothing else. A simulation repeats
exactly, so each round took a new seed: 11, 12 and 13, none of them tuned on. They were not compared under `run`.

```sh
make.py fire-day W --seed 11 && embermesh sim W --out R && judge.py W R
```

| seeds 11, 12, 13 | baseline | 22d1477 | target |
| --- | --- | --- | --- |
| flap: last file, s | 336, 320, 330 | 293, 285, 288 | 280, missed |
| flap: tasks' p99 over the floor, s | 0.22, 0.35, 0.38 | 0.34, 0.47, 0.30 | 2 |
| flap: bytes a payload byte a hop | 1.11 on each | 1.11 on each | 1.25 |
| heal-storm: drain ÷ floor | 1.23, 1.05, 1.35 | 1.16, 1.05, 1.33 | 1.5 |
| heal-storm: task p99, s | 3.29, 1.52, 1.84 | 1.73, 0.82, 0.85 | 5 |
| heal-storm: the same after the first 5 s | 2.38, 1.52, 1.39 | 1.58, 0.82, 0.64 | 1, missed on seed 11 |
| heal-storm: fresh readings' p99, s | 1.49, 1.13, 1.09 | 1.54, 1.16, 1.16 | 3 |
| heal-storm: bytes a payload byte a hop | 1.15, 1.15, 1.14 | 1.14, 1.14, 1.13 | 1.35 |
| fire-day: tasks missed | 38, 38, 16 | 8, 5, 6 | |
| fire-day: tasks' mean wait ÷ floor | 1.53, 1.58, 1.30 | 1.09, 1.11, 1.09 | |
| fire-day: tasks' p99 over the floor, s | 1,627, 1,852, 1,441 | 533, 885, 669 | |
| fire-day: readings' mean wait ÷ floor | 1.18, 1.42, 1.10 | 1.19, 1.38, 1.10 | |
| fire-day: readings' p99 over the floor, s | 507, 1,189, 566 | 509, 1,189, 563 | |
| fire-day: files' mean wait ÷ floor | 1.55, 1.67, 2.07 | 1.57, 1.67, 2.00 | |
| fire-day: MB on air | 570, 615, 843 | 551, 582, 679 | |
| fire-day: tasks that `sim` finds late from a holder | 6, 3, 0 | 0, 0, 0 | 0 |
| fire-day: time to simulate, on one thread and on 12, s | 49, 55, 50 | 25, 27, 40 | |

The judge found nothing broken in any of the 18 runs.

The gains are the tasks', across gaps and in a storm, and 11 to 13% on files under flapping. Readings across gaps gained
almost nothing. The three workloads together took 6% more CPU time to simulate and judge (medians of 97 and 103 s).

## When the busiest carrier dies mid-drain

Heal-storm at 22d1477, with one carrier killed from 48 s to 148 s. Most busy carriers are the only way to a post for
hundreds of nodes, so the victim is the one that sent most bytes among those whose loss cuts off fewer than 100. The p99
is over the tasks that had a path when they were sent. Its target is 5 s.

| seed | victim; its rank by bytes sent | task p99, s | longest, s | judge |
| --- | --- | --- | --- | --- |
| 11 | node 37; 14th | 2.13 | 103 | nothing broken |
| 12 | node 23; 1st | 2.20 | 2.6 | 63,212 readings late |
| 12, under `run` | node 23; 1st | 2.33 | 2.6 | 63,834 readings late |
| 13 | node 29; 2nd | 0.85 | 1.3 | nothing broken |

On seed 12 the way round is a chain of sensors on 1 Mbit/s radios, which stayed 80 to 85% busy. Without that carrier the
floor on the drain is 586 s instead of 39, so the links cannot keep the promise of 30 s. The workload is not marked
`capacity_bound`, so the judge calls it broken. Under `run`, the drain and the bytes were within 1% of `sim`'s.

The longest wait on seed 11 is about the length of the outage. That task was not traced.

## Against 5e9c99b, on real processes

Heal-storm seeds 41, 42 and 43 each had a machine of 8 cores, on which the baseline ran three times with 5e9c99b between.

| seeds 41; 42; 43 | baseline | 5e9c99b |
| --- | --- | --- |
| drain, s (floors 40.3; 35.9; 37.0) | 50.4, 50.7, never; 41.3, 42.1, 41.4; never, never, 42.0 | 48.2, 50.1; 41.5, 40.6; 40.5, 36.8 |
| task p99, s | 1.74, 1.48, 1.27; 2.10, 2.69, 1.77; 1.64, 1.23, 1.66 | 0.74, 0.65; 0.67, 0.62; 0.99, 0.62 |
| MB on air | 845; 785; 765 | 831; 773; 752 |

In three runs the baseline left 244 or 488 readings undelivered, which the simulator had never shown. The drains that finished
differ by little, since both fill the bottleneck.
