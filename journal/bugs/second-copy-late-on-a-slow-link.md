# A reading got no second disk over a link with late frames

**Found** by the fault search. With 30% of frames up to 20 s late, a reading is on one disk 42 s after it was accepted.

**Cause.** The only neighbour is the destination. After the source restarts, meeting again takes 8 to 13 s. Then one missing frame held the lane for 15 s: a link that has seen frames come late
waited a round trip and a half to echo one, did so once, and waited four times that to take it for lost.

**Fix.** On a long round trip a missing frame is echoed at once, and again in every round trip. An idle link also gives it up twice as soon. Echoes use only air that nothing else wants.

**Test.** `readings_seldom_miss_their_second_disk_over_a_far_link_with_late_frames`, in `crates/lab/tests/promises/slow_links.rs`.

**Cost.** More repeats on a far link that reorders, while it is idle.

The variants are in `experiments/late-frames.patch`. Those marked * slowed a 64 KiB task on a like link past its limit, since they repeat frames while others wait.

| variant | timings of 100 that lose a reading |
| --- | --- |
| before | 42 |
| echo at once | 21 |
| and in every round trip | 13 |
| give up twice as soon, alone | 29 |
| all three * | 2 |
| all three, giving up sooner only when idle (chosen) | 3 |
| take every gap for a loss * | 7 |
| leave late samples out of the round trip | 41 |
| send everything twice | 42 |

**Still open.** `experiments/open-cases/second-copy-late-on-a-slow-link.jsonl` has one of the three. No design brings this to none: the meeting and the copy are several round trips in a row, and each copy of a frame
is late with some chance, so any number of repeats can all be.

## Offers cost more than the readings

The misses had crept up to 95 in 1,000 timings on 0.4.0, and the test's first hundred passed by luck. In the misses, the older readings arrived one at a time, some 10 s apart. After a restart a source cannot tell who has a copy, so it offered them first,
and an offer and its answer can each be late. All four need under 2 s of air.

So where a round trip takes a second or more, outside a crowd, a source sends its only copies of readings with no offer, if together they need less air than that round trip. Misses fall from 50 to 8 in 600 timings. Allowing twice the air also gives 8.
**Cost:** at most one round trip of air for duplicates, if the neighbour has them from another way. The test is unchanged.
