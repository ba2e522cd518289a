# A detour was forgotten when its island shrank

**Found by** the tester of the links, a model.

**Showed as** a task that expired four clean hops from the post.

**Cause.** A sensor that knows more than 32 others does not mend its route to one of them. When the others went, nothing looked at that route again, and the island seemed to be wholly known.

**Fix.** The routes that were left unmended are remembered, and mended once the island is small.

**Test.** `stranding::routes::a_detour_is_found_once_a_large_island_has_shrunk`.

**Cost.** One request for each such route.
