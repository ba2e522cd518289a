# Readings wait 30 s behind a carrier that was paused

**Found** in the reference workload `chaos`, on seed 40001, where one reading is 3 s late. It has no test.

Sensor 50 has a fixed path to post 2 throughout. Carrier 12 wakes from a pause at 139 s and meets it again. From then on none of the sensor's readings arrives, until the carrier loses power and their meeting ends at 169 s.

**Likely cause,** which has not been proved: the carrier still offers a route through a neighbour that left during the pause, and does not give that meeting up in 26 s.
A link gives a peer six or twelve probes, and spaces them by its radio's strain and queueing. Answers that waited out the pause look like a long queue.
The same stretching [stalled tasks in a swarm](../copy-pressure-together.md), and has been taken out only for contested radios. The patience probably needs a bound on every fast radio.
