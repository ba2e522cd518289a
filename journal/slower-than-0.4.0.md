# What is slower than in 0.4.0

These p99 waits on IP radios rose by over a tenth, as means of seeds 60001 to 60005, in seconds. No cause has been traced.

| workload | 0.4.0 | 0b752f3d |
| --- | --- | --- |
| real-day, tasks (worse on every seed) | 60 | 126 |
| fire-day, tasks (one seed went from 45 to 186) | 21 | 46 |
| slow-day, readings | 1,917 | 2,464 |
| joined-day; echo; fringe; satellite, tasks | 3.8; 27; 0.60; 2.0 | 4.7; 35; 0.91; 2.3 |
| flap, tasks; readings | 0.23; 1.0 | 0.27; 1.25 |
| heal-storm; heal-narrow; real-storm, fresh readings | 0.88; 0.76; 2.2 | 1.32; 0.91; 2.4 |

On seed 60001, real-day's tasks took 38 s in 0.4.0, 60 s at 10390dac and 87 s at 0b752f3d, which is where to begin bisecting.
