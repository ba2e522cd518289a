# A burnt post kept a leaf searching

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** One reading for a revoked post made a leaf send 20 frames a minute for good, and never got a last report.

**Cause.** A flow was open until its post answered, and a revoked post still counted as one to find a route to.

**Fix.** A post with no keys in force is not sought or asked. After an hour of that, what has expired ends as `InDoubt`. I first ended it at once, and the search showed a rotation whose revocation came before its announcement.

**Test.** `leaves::trials::a_leaf_stops_seeking_a_revoked_post`, and the script of this name.

**Cost.** None. A burnt post that nobody revokes is still sought.
