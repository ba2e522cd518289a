# A task that was cancelled at a second gateway sometimes ended in doubt

**Found by** a developer of the gateway, a model. On a loaded machine, `a_task_that_is_cancelled_while_it_waits_at_a_second_gateway…` failed in 6 of 70 runs on 60e85672.

**Cause.** `strace` showed it. The first gateway traces the message that carries a cancelled task. If the trace said `expired` before the report had been read, the next task had the bundle discarded while it still had its booking. So it counted as one that may have left.

**Fix.** A trace that says `expired` is taken for the report.

**Wrong guess.** I first looked for a race at the second gateway, which had done right.

**Test.** That test, run many times at once. No test forces the order. It costs nothing.
