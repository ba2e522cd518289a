# Beacons to listed peers filled the radio

**Found by** the tester of the links, a model. A post with 220 idle `peers` at 50 kbit/s sent 112% of its rate, by the kernel's count, while `status` said 6%.

**Cause.** The link booked one datagram for each beacon. The daemon sent a copy to each peer, all at once.

**Fix.** The daemon tells the link what each beacon took (`Copies`), searches included. The link books that, and stretches the interval until the copies take 5%.
Copies go in turns of about 60 ms of air, since a whole round would overflow the radio's queue. A peer that has just come gets the next one.

**Tests.** `beacons_that_go_to_each_neighbour_by_itself_keep_to_their_share` in the link, and `many_who_are_present_take_turns_and_every_copy_is_counted` in the daemon.

**Cost.** Each of those 220 hears the post about every 30 s instead of every second, so an idle one notices later that it has gone. Searches now count against the radio's share.
