# `recv --take-over` made a healthy node think that it had lost its disk

**Found by** the tester of the clients, a model.

**Showed as** a task and a reading in doubt, after the command presented its position from 25 restarts ago.

**Cause.** The same as for [any old position](old-position-taken-for-lost-disk.md).

**Fix.** The same. Ignoring a former owner's position was suggested, but it may be the only sign of a real loss.

**Test.** `positions::a_position_from_any_number_of_restarts_ago_shows_no_lost_disk`.

**Cost.** None of its own.
