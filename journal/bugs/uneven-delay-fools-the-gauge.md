# Open: uneven delay hides a radio's rate

**Found by** the fault search, in its range with jitter.

**Showed as** two things that looked unrelated:

- A healed mesh that was not quiet (seed 4000000485). It was not looping: a file of 300 kB was still crossing a radio of 20 Mbit/s, at about 1 kB a second.
- A radio of 20 kbit/s, set to 40, that was over 90% busy (4003100820 and 4003101060; 4000660710 now passes by its timing).

**Cause.** The gauge times pairs of datagrams. Where each is delayed by up to 900 ms at random, a gap is nearly all noise, and the gauge takes the median of 16.
On the fast radio that gives 20 to 90 kbit/s. On the slow one it often gives the setting, since gaps that are too long for any radio are dropped and short ones are kept.

**Not mended.** Leaning toward the slow samples worsens the first, and going by the setting when they disagree worsens the second. It needs a measure of what a long train of frames delivers, which the link does not have. Nothing was tried.

**Tests.** Those seeds in `tests/bugs/seeds.txt`, and `experiments/open-cases/uneven-delay-makes-a-fast-radio-seem-slow.jsonl`.

Seed 1130085160 is another kind. A post whose radio is set to 20 times its rate restarts every second, and shakes hands with three neighbours each time. Its gauge is mostly right, but each start forgets the airtime that the last one used.
