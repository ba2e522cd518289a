# A relay must not be able to end a message

## The problem

Ages travel unsealed, since each relay adds to them. The destination already only dropped a piece that arrived too old. But
three things still turned a relay's word into a final `expired`: an inbox entry lapsing, a task's age timing the skip of
its predecessor, and a copy that came back to a wiped source. `crates/node/src/tests/ages.rs` shows the first two; both
tests fail without the change.

## Options

| option | fault |
| --- | --- |
| A sealed date on every message | About 5 bytes a reading, and heads are no longer shared along a run. |
| A sealed date, coarse or modulo the lifetime | Coarse lets a liar take that much. A short one aliases under a wrong clock. |
| Only the source's question ends a message | A device must skip with no round trip. |
| Count only time held here | A task that spent 50 minutes on a drone would wait 50 more for its predecessor. |
| **Time held here, or for a task its sealed date, but never more than the relays say** | chosen |

So a liar and a wrong clock must both push the same way. A wrong clock alone only delays a skip. Tasks pay 5 bytes.

An entry that is too old by hearsay alone can be neither served nor expired, and it would block the inbox. It is withdrawn,
with the same issuer's later tasks, and its source's question brings the `skipped` entry. That also ended an older fault:
one entry with an inflated upper bound, or a damaged task, held up every other source.

A liar can still understate an age, and so have a stale task run. A date could refuse that only by trusting clocks.
