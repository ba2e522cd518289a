# An alert for all posts is one message to each

**Problem.** With its post cut off, a sensor's fire alert waited while another post was in reach. The aim was that every
post gets it at most once, and that it crosses a link once however many posts lie beyond.

| option | outcome |
| --- | --- |
| One flow to a group address | Not built. A flow is settled by one destination's notice. This one would need a set of posts in every custody signal, a notice from each before any copy could go, splitting of custody where routes part, and a signature in place of the 12-byte tag. |
| Send it to one post, which passes it on | Not built. It crosses the sensor's links once. But the choice of that post is the very fault to be mended, and the others would depend on one disk. |
| One message to each post, and a link that writes a body once | Not built. Each message's head, tag, custody signal and notice remain, and they are most of the cost of a short alert. |
| One message to each post | Chosen. Custody, notices, doubt and bookings gain no rule. It misses the aim of one crossing. |

**Cost.** Ten alerts of 100 bytes went down a chain of five sensors to a truck, at 250 kbit/s, in a fleet of 12 posts. The bytes are all that
was sent in 340 s, beacons included.

| sent to | posts in reach | the source's bytes | all nodes' bytes | until the first post |
| --- | --- | --- | --- | --- |
| one post | 12 | 2,490 | 76,904 | 0.07 s |
| all posts | 12 | 18,780 | 237,980 | 0.15 s |
| all posts | 1 | 21,116 | 183,024 | 0.25 s |

So each further post costs about 150 bytes on the source's link. It would matter if a whole slope raised alerts at once on slow radios.

The rate limit was one allowance for the node, which 31 posts would have used up with one alert. Each post now has its own. That needs
no knowledge of which messages belong together, and so holds for retries of a part.

An alert is not accepted all or nothing. A store that is full of messages for a lost post must still send it to one in reach.

## The best post

The choice is made where a message gets its id, so a booking or a key fixes it, and a retry cannot go to a second post. A node
that has just started knows no route, and would send its first reading to the lowest-numbered post, which may be the one that
has gone. So it refuses for up to 10 s. Nothing is stored: with no news, the readings that wait on its disk show the last choice.

The address is node number 0, which no node can have. A caller may pass on a 0 that it was given, as in a bundle's
endpoint. So a task is never resolved, and the gateway refuses that number.

Scenarios cannot send to the best post. A workload's row names its destination, and the floor and every check follow from that.
