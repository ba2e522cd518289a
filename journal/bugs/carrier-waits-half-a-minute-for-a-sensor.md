# A carrier keeps a task half a minute for a sensor that it has left

**Found by** `every_message_has_arrived_by_the_end_of_copy_pressure`, with one task late by 2 s. It is no new bug: 0.6.0 has a late task on two seeds of nine, and a build from before the fix on one of six.

**Cause.** Queues in the rush had stretched a drone's timeout for a sensor to 6.8 s. Its patience is a multiple of that, so it probed for 27 s, after waiting 7 s for an acknowledgement.
All that time it held the task and the trail, and so no other holder looked for a way. Once it gave up, the task arrived in 8 s. We had first blamed the hubs, which do not pass tasks on in a rush.

**Fix.** On a contested radio, a peer that can move is probed for at most 15 s, unless the radio itself needs longer. The link already gives a deaf peer that long, for the same reason.

No task is late on those nine seeds now, which is too few to tell from chance.

**Left.** Late readings were 0 to 581 a seed under 0.6.0. They are 57 to 1,846 before this fix, and 23 to 3,088 after it. We did not find whether that is chance. The wait for the acknowledgement still comes on top, so a second such break can make a task late.

**Test.** `queues_do_not_make_a_carrier_wait_half_a_minute_for_a_peer_that_it_has_left`.
