# After many cancellations, live tasks trickled

**Found by** the tester of the record of requests, a model.

**How it showed.** With every other one of 2,000 tasks cancelled, the rest came at one in 10 s.

The cause, the fix and the test are those of [mixed-outcomes-stop-a-flow](mixed-outcomes-stop-a-flow.md).
