# Partly open: a slow crowd took its full queues for a long path

**Found by** the search of overloads, in seeds 2000007055 and 2000007067.

**Showed as** a mesh of 300 on a shared channel of 50 kbit/s that delivered nothing in six minutes, and sent more with each. Its radios dropped 335,000 datagrams.

**Cause.** Once every radio's queue was full, each round trip took 4 to 8 s. Samples stop at 6 s, so they even looked steady. After 30 s a link believed its shortest round trip to be the path's own,
and the governor saw no queue. It let the pace grow again, and the link began to echo its frames, as it does on a far path.

**Fix.** In a crowd, no round trip over the longest that is supported, 2.2 s, is taken for the path's. A node that hears three others at most is left as it was.

**Test.** `delays::in_a_crowd_a_queue_that_is_longer_than_any_path_is_never_taken_for_one`. The pace there was 100%, and is now under 2%.

**Cost.** A crowd whose radios really take over 1.1 s each way sends very slowly. On 80 other overloads and 1,500 seeds with jitter, the same seeds fail as before.

| seed | nodes, kbit/s | before | after |
| --- | --- | --- | --- |
| 2000007055 | 60, 50 | 59 late | none |
| 2000007014 | 120, 250 | 69 late | 35 late |
| 2000007015 | 120, 50 | 15 late | 10 late |
| 2000007067 | 300, 50 | none of 63 delivered | 34 delivered |
| 2000007019 | 300, 50 | 22 of 101 delivered | the same |

**What failed.** Never believing a link's own round trip while the radio is congested, holding every link of a crowd to its promptest, and a lower floor for a node with many neighbours waiting. None cleared another seed.

**Still open.** In the other four, all or half of the nodes start at once, and making their meetings and routes takes the channel for longer than the minute allowed.
In 2000007015 that is about 400 meetings in 100 s. With 300 nodes it does not end within the run: two thirds of the datagrams are bare probes and acknowledgements, and nearly all records are routing.
