# A revoked post still commanded a leaf

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** A post whose revocation was published only as part of a later one had its task run, and was sent readings.

**Cause.** A parent passed on only decrees, and such a revocation comes on a page of the list.

**Fix.** The parent sends that page. The leaf checks it, and keeps the posts' revocations in a note of their own.

**Test.** `leaves::trials::a_leaf_obeys_a_revocation_that_comes_only_on_the_list`, and the script of this name.

**Cost.** A leaf of 0.7.0 ignores the page, and so is sent it and the decrees at every meeting until it is upgraded.
