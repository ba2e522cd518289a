# After a revocation, honest relays were called suspect

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** A truck that mirrored a revoked sensor sent its readings every 30 s, then called the next hop `suspect` and itself over capacity.

**Cause.** A keeper never gives up a refused piece, and the piece counted as waiting on the next hop.

**Fix.** Where either end is revoked and has no later keys, a refused piece rests for half an hour, and counts neither as sendable nor against anyone. A new decree about either end wakes it. See carried-backlog-never-resealed.md.

**Test.** `crates/node/src/tests/revocations.rs`: `a_mirror_of_a_revoked_sensor_blames_nobody_and_falls_quiet`.

**Cost.** A false refusal can hold up a relay's copy of such a flow for half an hour. The source's own copy never rests.

**Left as it is.** With no revocation, as for a newcomer that is not yet announced, the next hop still becomes suspect. A refusal is unsigned, so clearing a neighbour by it would let a black hole clear itself.
