# A lost parcel was never sent again

**Found by** the [random meshes](../stranding.md).

**Showed as** part of a file that never reached a ferry which came every two minutes.

**Cause.** Nothing confirms the last parcels of a swap, and what a partner was offered was remembered for as long as it kept coming back. Readings between hubs had the same fault.

**Fix.** That memory lasts half an hour at most.

**Test.** `stranding::random::nothing_is_stranded_between_ferries`, seed 52.

**Cost.** One more manifest each half hour for a regular partner.
