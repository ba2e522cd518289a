# Readings waited 30 s behind a carrier that was paused

**Found** in the reference workload `chaos`, on seed 40001, where one reading was 3 s late. Carrier 12 woke from a pause at 139 s. Its neighbour 13 had left at 128 s, but it kept that meeting until it lost power at 165 s.

**Cause.** An acknowledgement that had waited out the pause in its socket was timed as a round trip of 6 s. That raised the timeout to about 10 s, and a link waits three timeouts before it gives up.

**Fix.** A link whose timer is 3 s overdue knows that it has been paused, and times no frame from before then. `a_node_that_wakes_from_a_pause_soon_gives_up_a_peer_that_has_left` took 32 s to give up, and now takes under 5.
That seed keeps every promise again, and its readings' p99 is back from 41 to 16 s. A shorter pause is still taken for a long round trip.
