# Nothing crossed a chain that was never whole

**Found by** the tester of the links, a model.

**Showed as** an alert and a reading that stayed on the second of three sensors, whose links were jammed by turns.

**Cause.** A sensor gave copies only to a sensor that roams, and one that it had met at its start never counted as roaming.

**Fix.** Where no carrier comes, a sensor hands what is for a post to the sensor that brought it that post's freshest news. Small gains in freshness now add up until they are passed on. What is for a device goes to every sensor of a small island after a minute.

**Test.** `stranding::chains`, and the three random chains in `stranding::random`.

**Cost.** Up to 32 spare copies on each such island of what waits for a device. See [the measurements](../stranding.md#cost).

**Not done.** Counting a neighbour's return as roaming. Every jammed valley would then have copied its whole backlog to all its sensors, and a lasting link within the chain would still have stopped everything.

**What failed.** At first 11 of 500 chains of islands stranded a task. The post had left it on the first sensor as on a depot, and a depot's copies wait for a carrier. An offer of a copy now ends that.
