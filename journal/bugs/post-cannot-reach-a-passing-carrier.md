# A post could not reach a carrier that stopped two sensors away

**Found by** the tester of the links, a model.

**Showed as** a reading and a file that stayed at the post, and a task whose receipt never came.

**Cause.** Hubs swapped only urgent pieces and readings for posts across sensors. And a post that met no carrier sent no summary, which is what brings notices.

**Fix.** Manifests between hubs also list files and readings for devices. A hub that stays put answers a summary with its own, and hands a file for a device to the first carrier that moves, where it used to wait ten minutes.

**Test.** `stranding::ferries::a_post_reaches_a_carrier_that_stops_two_sensors_away`, and `a_post_gives_a_file_for_a_device_to_the_first_carrier`.

**Cost.** See [the measurements](../stranding.md#cost).

**Not done.** Letting hubs lift as sensors do. A parked truck is its own island's nearest carrier, so its file would have come straight back.
