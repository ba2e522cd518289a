# After one jam, a post's sensors beyond the 256th stayed cut off

- **Found by** the tester of peaks and limits, a model.
- **How it showed.** 400 sensors listed the post, which listed none. After a cut of 30 s, 144 delivered nothing more, while the post listed all as met.
- **Cause.** A radio with no broadcast sent beacons to at most 256 unlisted callers, since anybody can forge an address. The others had first met only because the post called them.
- **Fix.** Only callers that the link does not know count toward the 256. Those that it takes for neighbours have room for all 8,192.
- **Twins.** Every fixed cap of the link, the router and the spreader was read. Three more could strand a node in silence.
  - The 8,193rd neighbour was ignored with no word, and the sessions of those who had gone counted. Those now make way, and the rest is reported as `too_many`.
  - Posts, carriers and sensors shared 8,192 gradients, so a hub's sensors could crowd out its post. Each kind has its own now, and a neighbour always has room.
  - News of a 65th post was ignored, however near. Now the stalest makes way.

  The others bound a retry, a queue or a memory that is refilled. One was only read, and may matter: word of what a cut-off member lacks crosses at most 16 nodes in a row that have no room for the file.
- **Test.** `peaks/sensors-beyond-256-stay-cut-off-after-a-jam`, `every_neighbour_that_calls_is_answered_however_many_strangers_do`, `callers_beyond_the_most_neighbours_are_reported`,
  `a_hub_that_knows_thousands_of_sensors_…` and `a_near_post_is_learnt_however_many_far_ones_are_known`.
- **Cost.** A hub sends a copy of its beacon to each caller in turn, as it does to those that it lists. `strangers` has a new kind.
