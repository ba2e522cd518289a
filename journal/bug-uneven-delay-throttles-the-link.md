# A link with an uneven delay was throttled

**Found by** the tester of the links, a model. On three idle hops that delayed each datagram by 10 to 500 ms, 240 readings took 41 to 67 s. With a steady 500 ms they took 5 s.

**Causes.** The governor took any round trip 60 ms over the shortest for a queue. And one badly timed pair could make the gauge read 20 kbit/s. Frames then shrank to
under half of that pair's length, so their own pairs were ignored until sixteen had come.

**Fix.** The first cause shares [the fix for a longer delay](bug-longer-delay-throttles-the-link.md). The gauge now always counts pairs that are as long as today's full frame.
That alone took the worst of 20 seeds from 32 to 26 s with up to 500 ms, and from 39 to 22 s with up to 1 s.

**Test.** `a_backlog_crosses_a_link_whose_delay_has_risen_or_is_uneven`. The link's test mesh can now delay each datagram.

**Still open.** A node that hears more than three others is throttled as before. Its round trips look just like those of a full shared channel, and believing them made
the heal storm collapse. An untried sign is that jitter brings datagrams closer together than their airtime, which no queue at a radio can. A loaded host does that too.
