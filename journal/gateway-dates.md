# Dating an export by a clock that may be wrong

dtn7 0.21 deletes a stored bundle once its creation time plus its lifetime is past, and takes creation time zero for the year 2000. So undated exports
died in its store. Dating them moved the fault: a gateway three days slow gave false dates, and its exports died as before, while their sources heard `delivered`.

| option | why not, or why |
| --- | --- |
| Ask the kernel whether the clock is synchronised | The service's sandbox forbids the call, and a jammed GPS counts as synchronised. |
| Ask the peer | TCPCL carries no time, and dtn7 sends no status reports by default. |
| Never date, and stretch the lifetime | Never wrong, but dtn7 would keep every undeliverable export for ever, and consumers lose the time of each reading. |
| Date by the mesh's majority | A date that the gateway's own clock contradicts is a guess. |
| **Date only when other clocks agree; otherwise zero, with a century added to age and lifetime** | Chosen. A peer that follows RFC 9171 finds the same time left, and dtn7 keeps the bundle. |

The witnesses cost nothing on air. Every export has just come through a neighbour, whose hello has its clock, and a peer's dated bundles show how late it is at least.
The choice is made when the bundle is spooled and is kept with it, since the creation time is part of its identity.

If the gateway and most of its neighbours are wrong alike, and no peer has sent a dated bundle, nothing that the gateway can see shows it.
