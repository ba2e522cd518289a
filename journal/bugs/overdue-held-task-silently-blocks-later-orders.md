# An outlasted waiting task blocked later ones

**Found by** the tester of the operator's tools, a model. After a power cut that outlasted one held task, the next for that member expired unsent, and
nothing named the cause.

**Cause.** Wall clocks may bar a task but not end it, so the first stayed due. Later orders wait behind one that is due.

**Fix.** Such a task is stopped for each member for whom a later one is due.

**Test.** `one_that_a_power_cut_has_outlasted_holds_up_no_later_one`.

**Cost.** If two clocks were wrong alike, the older task is reported `expired` early. It never runs after the newer one.

That cost was a lost task, so [0.7.0 names the blocker instead](held-tasks-and-wrong-clocks.md).
