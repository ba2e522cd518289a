# A thirteenth post was unknown to a leaf

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** Once twelve posts had been rotated, a leaf dropped every decree on a new subject, even a revocation.

**Cause.** It kept 24 decrees.

**Fix.** It keeps 16 bytes for each in memory, and knows up to 64 posts. A decree about a post that it knows always has room, and revoked announcements are dropped.

**Test.** `leaves::trials::twelve_posts_task_a_leaf_through_their_restarts_and_rotations`, which has thirteen, and the script of this name.

**Cost.** None.
