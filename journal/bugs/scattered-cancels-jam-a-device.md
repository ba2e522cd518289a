# Scattered cancellations jammed a small device

**Found by** the tester of the core, a model.

**How it showed.** Of 3,000 live tasks behind a truck, 13 ran in two minutes.

The cause, the fix and the test are those of [mixed-outcomes-stop-a-flow](mixed-outcomes-stop-a-flow.md).

That was not enough. The script still ran only 58 tasks, while the test passed. The script's post has a large store, so it never gathered its
cancellations, and 1,250 of them filled the device and left no room for their answers. They are now [gathered](cancels-shut-out-alerts.md) from 12 KiB, whatever the store.
