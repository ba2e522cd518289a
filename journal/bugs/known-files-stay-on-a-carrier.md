# A file stayed on a carrier that came no nearer

**Found by** the day-long run of the fleet, in which 5 of 660 files never arrived.

**Showed as** files that waited for hours after a change of shift, though a better carrier touched the same island.

**Cause.** A file could go only to a carrier in earshot, and its last share only to one with a wait that was 15% shorter.

**Fix.** Files [cross sensors between hubs](post-cannot-reach-a-passing-carrier.md): at once from a hub that stays put, and after 20 minutes from one that roams. From that age any carrier with a shorter wait gets a copy, with a share or without.

**Test.** `stranding::ferries::a_file_crosses_sensors_from_a_carrier_that_comes_no_nearer`. The day-long run was not repeated.

**Cost.** See [the measurements](../stranding.md#cost).
