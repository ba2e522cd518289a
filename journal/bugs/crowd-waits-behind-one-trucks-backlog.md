# A crowd's backlog waited behind one truck's, though a second truck was idle

**Found by** a tester of the fixes, a model. [The fix for copy pressure](copy-pressure-does-not-drain.md) caused it.

**Showed as** 1,341 of 1,765 readings late after a heal. Forty sensors shared a channel with two trucks, each with a trunk to the post, and one truck had 3 MB of its own.

**Cause.** On a shared channel, a neighbour that was held took no detour, on the ground that a detour takes the same air. But this truck held because of its trunk, and the channel was idle.

**Fix.** That rule is undone, so detours are taken as before. A holder stops asking only when every way holds it, and a relay holds at the first offer only if its own way out is a shared channel too.

**Test.** `storms::a_crowd_that_one_truck_holds_drains_through_another`.

**Cost.** Part of the gain on copy pressure.

**Still open.** The tester's scenario is late in `sim` on 5 of 24 seeds, and was on 4 before either change. Three of those are the same seeds. That was not traced.
