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

## No clock enters an export's id

The choice above let the gateway's clock into a bundle's identity, and so did three later patches of it. Three faults remained, each with a failing test or an excepted case.
A lost spool sent a reading again under a new id if its source's clock was ahead or unset. Two undated readings could share their 32 bits, and the peer dropped one.
A task whose issuer was over a day ahead had a creation time in the future, and lived too long at a peer that goes by the date.

| option | why not, or why |
| --- | --- |
| Round the gateway's estimate to the minute | Every rounding has an edge, and an unconfirmed clock has no estimate. It only lowers the odds. |
| Hold back what an earlier start was served and the spool does not know | Every export that waits for room through a restart would be lost to doubt. |
| January 2000 for every export | It is the simplest, but no consumer would get any reading's time. |
| **The source's date, or else January 2000 with 30 more bits of the id. Always the latter for a task.** | Chosen. The gateway's clock now sets only the age and the lifetime, which are no part of the id. |

It costs this: a message with no date, as every reading from 0.4.0 is, no longer tells the peer when it was made, and one from a wrong clock has that clock's time.
A dated export has ten more bits in its milliseconds. To share an id, two starts of one source must now seal the same second and agree in 42 bits.

**What cannot be mended.** With an unconfirmed clock, a peer that goes by the date keeps a task too long. Take two worlds in which every clock that the gateway can see reads the same, and the peer's differs by more than the task's lifetime.
TCPCL carries no time, so the gateway sends the same bundle in both. Either it lives too long in one, or it is acknowledged and deleted in the other, while its issuer hears `delivered`.
Withholding it would let it expire though its peer is there, even a peer that goes by the age.

| test | it demanded | now |
| --- | --- | --- |
| `a_reading_is_the_same_bundle…`, `two_undated_readings…` | expected failures | they pass, the first for six clocks of the source, confirmed or not |
| `a_task_is_the_same_bundle…` | an exact end, unless the issuer was a year ahead | no exception |
| `a_message_expands_to_the_same_bundle…` | an age of 6 s | the time left, as exactly |
| `an_export_is_dated_and_keeps_its_identity…` | the gateway's date | the source's |
| `a_wrong_date_at_the_gateway…` | a new creation time | the whole time left, by the age and by the date |
| `an_export_is_dated_only_by_a_clock…` | a date or a century | an age that matches the date, or a century, in the same seven cases |
| `a_peer_cannot_pass_its_bundle_off…` | a lifetime of a day | a day left |

## What a second reader found

dtn7 0.21 keeps exports from January 2000. Tasks, readings and alerts that live for 120 s all outlasted 8 s in its store: from a source of 0.4.0, with the gateway's clock three days out either way,
and by way of a second gateway with either of the two on 0.4.0. They also arrive when a gateway of 0.4.0 is the peer of a new one, in both directions.

But a gateway took such a date for its peer's clock, and forgot the bundle that had shown its whole mesh to be slow. Its own exports then died at the peer.
A date from before 2025 is no longer a witness (`another_gateways_export_from_january_2000_hides_no_wrong_date`, which failed before).
