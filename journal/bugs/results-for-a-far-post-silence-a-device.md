# Results for a far post silenced a device

**Found by** the tester of the record of requests, a model.

**How it showed.** 171 results of 500 bytes made a device refuse readings and alerts for a post beside it.

The cause, the fix and the test are those of [results-shut-out-alerts](results-shut-out-alerts.md).
