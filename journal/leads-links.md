# How the leads on links and routes ended

The leads are the testers'. Those that could strand a message came first. Tests are in `crates/lab/tests/promises/stranding`.

| lead | end |
| --- | --- |
| Receipts do not return to a post two sensors from the carrier. | Mended earlier. `a_post_reaches_a_carrier_that_stops_two_sensors_away` demands those of a task, a reading and a file. |
| A reading never gets deep into an island of 40, in stops of 15 s. | It no longer shows: `short_stops_bring_messages_deep_into_a_large_island`. |
| A task never leaves a post 30 hops from the stop. | **A bug, now mended.** See below. |
| A post's file for a device waits 10 minutes on a drone. | Mended earlier: `a_post_gives_a_file_for_a_device_to_the_first_carrier`. |
| Files never cross a chain of parked trucks. | Mended earlier: `nothing_is_stranded_on_a_chain_of_trucks`. |
| Informants may form a loop of three or more. | Not seen on a ring of six: `messages_leave_a_ring_of_sensors_whose_link_comes_and_goes`. |
| Files for absent devices go to every carrier after 20 minutes. | True, and by design. |
| Meshes with very lossy links beside clean ones miss the 30 s. | [Mostly mended](bugs/lossy-links-look-cheap.md). |
| Seeds 1258 and 1447 never fall quiet. | Both already passed on aafe96c. We did not look for the commit that mended them. |

Not tried: 280 sensors in a line; nodes that swap addresses; over 256 callers; over 1,024 trails; one gauge for all neighbours; malformed offers; a flapping mirror; an overrated radio's queue taken for delay; long lists of peers; floods on a slow channel.

## The post that was too far from the stop

A post gives copies to carriers in parcels, which go 24 hops at most. Beyond that its messages waited until they expired.
Now a post gives custody of what is 20 minutes old to the next sensor toward a carrier that is over 16 hops off, and sensors lift it from there. That costs a spare on each of those sensors.
A mere copy did not do, since that sensor was its mirror already, and left the next move to the post.
The test is `a_task_leaves_a_post_that_is_thirty_hops_from_the_stop`.
