# No part of a group's file crossed a small relay whose links were up by turns

**Found by** the tester of groups, a model. The stubs arrived, and no byte of the file did.

**Cause.** A node with no room for a whole object stored none of it, and passed on only what a present neighbour wanted.

**Fix.** Such a node remembers the first part that a cut-off neighbour lacks, and fetches a load that begins there (`crates/spread/src/ferry.rs`). It
advertises the end of that load as its own first missing part, so the old rule makes the neighbour take it as its supplier. Small relays pass the
shortfall on to each other with a count of hops, which tells the member's side from the issuer's.

**Rejected unbuilt.** Sending the parts end to end, as past an old relay, needs a round trip to the issuer, a copy for each member, and has only a port's
tenth of the relay's store. Loads in blind rotation need no word from the member, but waste a whole round for each load that is missed.

**Test.** `a_drone_that_is_too_small_for_it_brings_it_to_two_islands_in_loads` and `it_crosses_several_small_relays_whose_links_are_up_by_turns`, in
`crates/node/src/tests/objects.rs`. Both failed before the fix. Also the script of this name.

**Cost.** A load takes half of the room that is free for spare objects: 148 kB of a store of 500 kB. The first trip only learns of the need. The note of a
need gains the start of the next load, or a drone that restarts on every way back would carry nothing.

**Left as it is.** A member that is too small for its own file carries no loads, since the parts of a claimed object cannot be evicted. Its test is
expected to fail.
