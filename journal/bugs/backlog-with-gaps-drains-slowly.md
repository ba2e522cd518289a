# A backlog in which every other reading had expired drained at the processor's pace

**Found by** the tester of the operator's tools, a model.

**Showed as** 70,000 live readings, with an expired one between each two, of which about 60,000 crossed two hops of 1 Mbit/s in 95 s. The radio was a fifth busy.

**Cause.** Each step plans the flow with some dozens of operations on sets of 70,000 ranges. Each operation made a binary search for every range, which took four fifths of the processor.

**Fix.** An intersection or difference walks both sets together, and searches only to skip far ahead.

**Test.** The tester's script now passes. No test in the repository fails without the fix, since only a timing would show it. The property tests of `Ranges` cover the new walk.

**Cost.** None. Planning still takes time in proportion to the number of gaps, and the source used 55 s of processor, so a backlog with many more gaps would be late again.
