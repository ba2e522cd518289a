# A lone drone floods its island with late readings

**Found by** a run of unused seeds of `carried.py`, in seed 72239. It is what [the first fix for that seed](news-grows-younger-on-modems.md) left open.

**Showed as** readings that missed a drone's visit three times in a row, and had not arrived at the end.

**Cause.** A carrier that has met no other for half an hour leaves a copy of whatever is 20 minutes old on every sensor that it passes, as a last resort.
This drone reached the post in every round, but any reading that had missed one visit was that old. It offered each to all 44 sensors. Their answers to such offers
numbered 11, 52, 186 and 275 in successive visits, and went ahead of their own readings. In the last visit the drone collected 10 runs of readings, against 62 in the second. So lateness bred lateness.

**Fix.** A carrier that expects to reach a post already listed no copies for that post to sensors on a modem. The last resort now obeys the same rule, `keeps_load_from`.
The rule now covers messages for any post too, which were its twin. That part has no test of its own.

**Test.** Seed 72239 is a plain test in `tests/bugs/test_meshes.py`.

| this change alone | collapse | missing | kB |
| --- | --- | --- | --- |
| 72239 at 8 timings, before | 7 | 23 | 6,842 |
| after | 0 | 0 | 6,137 |
| 40 unused islands at 20 kbit/s or less, from 530001, before | 0 | 0 | 38,448 |
| after | 0 | 0 | 38,365 |

**Cost.** If such a drone crashes, the islands that it passed hold fewer spare copies of its load. The sensors that handed the load over still have theirs.

**Wrong guess.** I first meant to count the sensors' further copies as talk, as the earlier entry proposes. Sorting the drone's records by purpose showed that most offers were its own.
