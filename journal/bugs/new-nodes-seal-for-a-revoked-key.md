# New nodes sealed for a revoked key

**Found by** the tester of the fixes to rotations, a model. A sensor and a drone were enrolled after a finished rotation. The drone's first load, with
its alerts, went to the quarantine. No release has this bug.

**Cause.** A [fix](rotating-two-nodes-stops-their-messages.md) made a source take the oldest key that it did not know to be revoked. A new node has
heard no decrees.

**Fix.** That fix is undone, since the bug that it mended only delays messages during a rotation.

**Test.** The script of this name.

**Cost.** The older bug was open again, until it was mended in another way.
