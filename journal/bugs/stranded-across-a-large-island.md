# Messages did not cross a large island, or between carriers that each meet others

**Found by** the developer of [the last stranding fixes](stranded-beside-carriers.md), a model, who left both as limits.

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

## A device that sends nothing

**What failed.** Such a device looked the same from the holder's island as one that has burnt, so we thought that only a search of everything could reach it. That would put each task for a burnt device on all 4,000 sensors,
and two hours of tasks for a cut-off valley on every sensor outside it, which is the copy explosion that the brief forbids. We tried it, in `experiments/flood-every-island.patch`. With 100 tasks of 200 bytes for absent drones, and a post among 300 sensors, the air went from 9 MB to 36: 270 kB for each task.
We also thought of letting checkups leave tracks. But a checkup is moved and not copied, so one that followed both carriers and news would pass to and fro.

**Fix.** The device speaks. After 20 minutes with no post in reach and nothing sent, it lays a bare track: a `Track` record, which leaves the same mark as a reading would.
It goes to the next hop toward each post, to the uplink, to the sensor that brought a post's news, and from a carrier to sensors that know of a post that it does not.
A node that has a track for that device passes on no other. The first version passed tracks on only at hellos and chores, and so missed a route that was up for 15 s in each 150.

**Test.** `chains::a_task_crosses_a_large_island_between_links_that_are_never_both_up` and `crossings::messages_pass_between_such_carriers_to_a_device_that_sends_nothing` were expected failures.
`crossings::messages_cross_a_large_island_to_a_device_that_sends_nothing` adds files and a parked truck.

**Cost.** A record of tag 141, which 0.3.0 skips. Nothing is stored. A run of under 20 minutes is unchanged.
The reference `real-day` went from 793.7 MB on air to 794.9. Its readings' p99 over the floor went from 492 s to 491, and its tasks' stayed at 11.1 s.
