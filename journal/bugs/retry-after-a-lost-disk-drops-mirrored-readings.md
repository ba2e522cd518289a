# A retry after a lost disk made the mesh delete readings that had a second copy

**Found by** the tester of the core, a model.

**Showed as** ten readings that a mirror deleted, with no report, after their source had lost its disk and retried a later one.

**Cause.** A source vouches for the floor below a first try of its own, since that disk has known all that came before. A copy that comes back from a mirror takes the origin of a first try once it is retried.

**Fix.** Such a copy keeps its stamp, which shows that it was already old as it came. Only a piece that was stamped new counts as a first try. The same goes for its note once it is over, which is therefore not folded.
A new origin was weighed, but would not have known the copies that release 0.3.0 has stored.

**Test.** `unused_bookings::a_retry_of_what_came_back_raises_no_floor_over_what_another_mirror_has`.

**Cost.** None in format.
