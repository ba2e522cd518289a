# Open: a backlog of tasks was minutes late over two lossy hops

Found by the tester of the final code, a model, with the outside audit's shape `radio`, seed 4413.

**How it showed.** Over two hops with 29% loss and 300 ms of delay, 53 tasks missed the 30 s, and 37 had not come 135 s after the heal. Their source had 476 kB of tasks. A second seed of that shape held.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** None. It was seen once.

**Cost.** None.
