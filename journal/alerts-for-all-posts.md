# An alert for all posts is one message to each, whose body crosses a link once

**Problem.** With its post cut off, a sensor's fire alert waited while another post was in reach. The aim was that every
post gets it at most once, and that it crosses a link once however many posts lie beyond.

| option | outcome |
| --- | --- |
| One flow to a group address | Not built. A flow is settled by one destination's notice. This one would need a set of posts in every custody signal, a notice from each before any copy could go, splitting of custody where routes part, and a signature in place of the 12-byte tag. |
| Send it to one post, which passes it on | Not built. It crosses the sensor's links once. But the choice of that post is the very fault to be mended, and the others would depend on one disk. |
| One message to each post | Built first. Custody, notices, doubt and bookings gain no rule, but each post cost the whole alert on every link. |
| The same, with a table of bodies that a run may name | Not built. Heads would still repeat, and relays would have to open and rewrite the parcels that they now pass on whole. |
| The same, with records written as their difference from the meeting's earlier ones | Chosen. It is LZ4 with the last 32 KiB of such records as its dictionary, in 50 lines. |

A lane delivers in order and a new meeting starts empty, so both ends agree on the dictionary with no word between them. Nothing
is stored, and no promise can tell the difference. It needs one new tag, since a record must say that it is abridged.

**Cost.** Ten alerts went down a chain of five sensors to a truck, at 250 kbit/s, in a fleet of 12 posts. The bytes are all that
was sent in 340 s, beacons included, before and after.

| bytes each | sent to | posts in reach | the source's bytes | all nodes' bytes | until the first post |
| --- | --- | --- | --- | --- | --- |
| 100 | one post | 12 | 2,807; 2,710 | 91,099; 91,611 | |
| 100 | all posts | 12 | 19,097; 5,327 | 252,344; 182,895 | 0.15; 0.08 s |
| 100 | all posts | 1 | 21,422; 7,768 | 188,945; 115,230 | 0.25; 0.08 s |
| 2,000 | one post | 12 | 21,941; 21,905 | 206,908; 207,814 | |
| 2,000 | all posts | 12 | 250,076; 25,487 | 1,660,470; 526,246 | 0.47; 0.47 s |
| 2,000 | all posts | 1 | 253,630; 28,184 | 1,465,698; 236,795 | 0.47; 0.47 s |

Each further post now costs the source 25 to 35 bytes, half of them its tag, and its notice of 81 bytes comes back. With 4,162 nodes
and 33 alerts of 120 bytes, the records that carried them fell from 18.4 MB to 5.1 MB.

I had judged that heads and signals were most of a short alert's cost, so that sending the body once would gain little. But heads
repeat too, and are abridged with it.

The body crosses again in a later meeting, or after 32 KiB of other alerts. A listener who can also raise alerts could learn from the
lengths whether a guess matches another's words.

The rate limit was one allowance for the node, which 31 posts would have used up with one alert. Each post now has its own. That needs
no knowledge of which messages belong together, and so holds for retries of a part.

An alert is not accepted all or nothing. A store that is full of messages for a lost post must still send it to one in reach.

## The best post

The choice is made where a message gets its id, so a booking or a key fixes it, and a retry cannot go to a second post. A node
that has just started knows no route, and would send its first reading to the lowest-numbered post, which may be the one that
has gone. So it refuses for up to 10 s. Nothing is stored: with no news, the readings that wait on its disk show the last choice.

The address is node number 0, which no node can have. A caller may pass on a 0 that it was given, as in a bundle's
endpoint. So a task is never resolved, and the gateway refuses that number.

A workload's row names its destination, and the floor and every check follow from that. So a run notes each choice, and is judged
as if the workload had named those posts. No check gained a rule, and a second post that has the reading is a wrong delivery.

That does not judge the choice. In the first 420 s of a cold fleet of 4,162, 8,029 of 14,025 readings arrived, against 9,495 when each sensor
named its nearest post. An island that no carrier has visited knows of no post, and guesses the lowest-numbered.
