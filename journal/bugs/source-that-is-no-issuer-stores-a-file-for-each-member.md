# A source that is no issuer stores a group's file once for each member

This is open. Nothing is lost, since the source refuses the file and says why.

**Found by** the fault search, in seed 7000001008, which is listed as failing.

**How it shows.** A sensor refuses a group's file although its store has room for one copy.

**Cause.** Only a post or an issuer may sign a charter, so any other source sends plain copies. Each is encrypted for its member, so they cannot share their room.

**What failed.** `experiments/any-node-signs-charters.patch` lets any node sign one. The seed then passes. But on real processes, two members of 0.5.0 rejected a new sensor's charter as forged, and after a minute its accepted file had not come. Without the patch it did.
So the patch turns a refusal into a loss during an upgrade, and a source cannot tell 0.5.0 from 0.6.0 at every node on the way. It would also let a captured sensor have every node store its objects.
