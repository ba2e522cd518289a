# A night with no power hid the morning's fire

**Found by** the tester of the clients and posts, a model. With no battery clocks, a fire was merged with the last evening's.

**Cause.** The post's clock left out the night, so the two looked seconds apart.

**Fix.** A post that has to date news before it knows its time off forgets its spells.

**Test.** The script of this name.

**Cost.** After such a start, a fire that is still burning raises a second alert.
