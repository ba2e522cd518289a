# Mixed outcomes stopped a flow between healthy neighbours

**Found by** the tester of the record of requests, a model.

**How it showed.** Of 2,000 live readings among as many expired ones, 630 reached an empty 128 kB destination.

**Cause.** The ledger takes only so many ranges, and pieces far ahead had used them up. It then refused the front of the flow too, so the source's floor could not rise. And the source told its floor only when one notice listed 64 ranges below it.

**Fix.** A ledger always takes the 256 pieces above its floor, and questions about what it has. A source with many gaps tells its floor each time that has risen by 64.

**Test.** `live_readings_arrive_among_thousands_that_have_expired` and `live_tasks_run_among_thousands_that_are_cancelled` in `crates/lab/tests/promises/full_stores/holes.rs`.

**Cost.** A ledger can hold half as many ranges again.

**What failed.** Taking only the lowest hole was tried first. Where the gaps are messages that never left, each hole then needs a round trip of its own. A large ledger also made a read ask for more room than there was.
