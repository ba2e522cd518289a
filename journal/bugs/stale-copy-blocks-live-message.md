# A copy that wrong clocks had aged held up a live message

**Found by** the tester of the clients' record, a model.

**Showed as** a wait of 137 s on a live path. A source and a truck had rebooted an hour ahead, and the truck had brought the reading to the post.

**Cause.** A copy keeps the upper bound that it came with. The post asked for another, and the truck sent the same one, until the source suspected the truck.

**Fix.** A relay that is asked again for a copy whose own stamp rules out delivery gives it up, as it does a forged one, so the source sends afresh. A source that itself takes the message for too old
asks nothing, so a real blackout starts no loop.

**Test.** `stale_entries::a_copy_that_wrong_clocks_have_aged_does_not_hold_up_its_message`. It costs nothing.

**Not built.** Refusing every such copy at the destination would have had really stale ones sent again for the rest of their lifetimes.
