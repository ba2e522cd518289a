# No route was mended beyond 200 hops

**Found by** the tester of the links, a model.

**Showed as** a reading that expired 215 hops out, though there was a detour.

**Cause.** The request for a new serial had a limit of 200 hops.

**Fix.** The limit is gone. A request follows routes, which do not loop, and each node passes the same one on only every few seconds. The field stays on the wire for earlier releases.

**Test.** `stranding::routes::a_route_is_mended_more_than_two_hundred_hops_from_the_post`.

**Cost.** None.
