# Scattered cancellations jammed a small device

**Found by** the tester of the core, a model.

**How it showed.** Of 3,000 live tasks behind a truck, 13 ran in two minutes.

The cause, the fix and the test are those of [mixed-outcomes-stop-a-flow](bug-mixed-outcomes-stop-a-flow.md).
