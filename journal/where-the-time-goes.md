# Where the time goes at full size

## The question for another machine

Where do the waits of the whole fleet go, on its day of patrols and in its heal? The development machine cannot say while it builds and
tests: the day needs an hour of it, and 4,162 real processes that are starved of processors measure only the starving. One idle
machine of 32 cores is enough.
