# An encrypted task of full size blocked later ones

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** With `confidentiality_key`, an alert or task within 16 bytes of its limit was refused for good.

**Cause.** The size included the cipher's tag.

**Fix.** An encrypted payload may be 16 bytes longer, and is checked again once decrypted.

**Test.** `the_limit_on_a_class_is_for_the_decrypted_payload`.

**What failed.** Allowing the 16 bytes to every fragment made the gateway acknowledge parts of a plain bundle that was
too large. So a fragment gets them only if it has the confidentiality block.

**Cost.** One more lookup of the route for each bundle from a peer.
