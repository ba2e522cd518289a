# Partly open: messages did not cross a large island, or between carriers that each meet others

**Found by** the developer of [the last stranding fixes](bug-stranded-beside-carriers.md), a model, who left both as limits.

**Showed as** messages that waited until they expired, in two layouts:

1. Fixed links that are never all up, at the ends of an island of more than 32 sensors. Nothing crossed toward a device, and with a truck parked there nothing toward the post.
2. Two carriers that call at one island at different times, and each meet other carriers. Files did not cross.

**Cause.** The last resorts for these were floods, and so were kept to small islands and to carriers that meet no other.

**Fix.** Three rules that each follow one path, for what is 20 minutes old:

- A node notes which sensor brought the latest message of a device that it has no route to. What is for that device follows this *track* back.
- A carrier that has no news of a post leaves what is for it with sensors that have some.
- On a large island, news is retraced if no carrier came in the two minutes before it.

**Test.** The first four in `stranding::crossings`. Each failed before.

**Cost.** Spare copies along one path, and up to 1,024 tracks in memory. Bytes on air in the reference workloads are within 3% of what they were.

**Still open: a device that sends nothing.** Two tests are expected to fail, one in `crossings` and one in `chains`.
Such a device looks the same from the holder's island as one that has burnt, so only a search of everything can reach it. That would put each task for a burnt device on all 4,000 sensors,
and two hours of tasks for a cut-off valley on every sensor outside it, which is the copy explosion that the brief forbids. We tried it, in `experiments/flood-every-island.patch`. With 100 tasks of 200 bytes for absent drones, and a post among 300 sensors, the air went from 9 MB to 36: 270 kB for each task.
A bounded search needs sensors to advertise where links come and go, which is a new kind of route.
A sensor that sends its readings is never such a device.
