# A rotation left half of a returned backlog under the old key

Found by the tester of the core, a model, with real processes.

**How it showed.** A wiped sensor got back a backlog of two thirds of its store, and was then rotated. 58 of 130 messages went to the quarantine.

**Cause.** The new seals were written in one step, before any commit had freed the old records, and the rest waited for the next start.

**Fix.** The start decides which pieces are the node's own, and each commit lets it write more of them (`decrees/rotation.rs`).

**Test.** `crates/node/src/tests/revocations.rs`: `even_if_that_takes_most_of_its_store`.

**Cost.** A few more commits after that start.
