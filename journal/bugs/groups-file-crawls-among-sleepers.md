# A group's file crawled among sensors that sleep

**Found by** an outside review, a model, in seed 10031000055 of the fault search. 50 kB took 18 to 83 minutes over three hops of 50 kbit/s, and 75 s without sleep.

**Cause.** A cast is nobody's errand. Its caster and its hearers fell asleep at the end of their window, and most of each part went unheard.

**Fix.** On a modem, a node stays awake for six windows after it has sent a cast, or has heard one from its supplier. Both ends know of the cast, so nothing more is sent.
Only casts of a transfer that is under way count, since anybody can replay one.

**Test.** `sleepers_stay_awake_while_a_groups_file_is_cast` plays the shrunk seed at 20 timings. It failed at 10 timings of 10 before.

**What else was tried.** The table gives the seconds until the last member had the file, with a period of 10 s and a reading from each sensor every two minutes.
Three figures are three seeds, the last two at a duty cycle of 10%. One figure is a fourth seed.

| mesh | before | no casts among sleepers | a summons with each cast | staying awake |
| --- | --- | --- | --- | --- |
| a line of 3, 50 kbit/s, 50 kB | 1,790; 726; 1,300 | 93 | 86; 88; 96 | 105; 96; 115 |
| a line of 4, 5.5 kbit/s, 10 kB | 544; 523; 524 | | 279; 261; 277 | 280; 258; 265 |
| 24 around a post, 5.5 kbit/s, 10 kB | 512; 1,416; 1,287 | 1,318 (462 before) | 392; 1,093; 1,200 | 297; 951; 673 |
| 24 around a post, 50 kbit/s, 50 kB | 1,295; 2,340; 2,910 | 791 | 1,150; 3,132; 3,870 | 285; 235; 2,994 |

My first guess was to give up casts among sleepers. That sends a crowd the file once for each member, and made 62 readings late against one.
A summons is passed on by all who hear it, which took a crowd's air. Both are in `experiments/casts-among-sleepers.patch`.

**Cost.** Members and their suppliers are awake while the file passes. Of 700 unused seeds with sleep, the same one failed before and after.

**Still open.** In three crowds of eight the file still takes over a quarter of an hour (eight of eight before), which `file-is-slow-in-a-crowd-of-sleepers.py` shows. That is not traced. Casts on slow IP radios keep nobody awake.
