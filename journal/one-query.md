# One query, and one signed answer

## The problem

A holder had three ways to ask about a piece, each with its own timer: a probe along the chain every 8 s for ever, a question along the route, and rechecks of a doubt.
A destination told by a notice, by an `Arrived` that borrowed a notice's fields for other meanings and had a timer of its own, and by `Blocked`.
On `staging` there were 1,421 probes for 840 readings, each a frame on a full channel.

## What was built

`Query` follows holders and then the route. One `Backoff` times it. A destination signs for what is pending only when it is asked, as a field of the notice.
That word goes back once for each asking, so it needs no rule against loops. Three kinds of record went, and the destination's timer.

| option | |
| --- | --- |
| Only the destination says "send it", whoever asked | A late go-ahead, from before the pieces left, looks like a broken chain. On slow paths that would be usual. Not built. |
| **The query says whether its sender counts on the receiver** | Chosen. The node next to a break answers `Returned`, as before. |
| One notice with both outcomes and what is pending | Notices are kept and chase copies, so the pending part would outlive its disk. Its tally is empty instead. |
| One back-off for a whole flow | A doubt of days would either delay other queries or be asked about with each of them. Doubts have a second instance. |

Means of seeds 1 to 8, before and after:

| workload | bytes | waits |
| --- | --- | --- |
| staging | 5.67, 5.51 | readings 104, 105 s; tasks 26, 29 s |
| satellite | 1.244, 1.241 | drain 1.89, 1.83 |
| fringe | 1.974, 1.971 | fresh readings 7.7, 6.5 s |
| chaos | 4.23, 4.19; once drained 12.6, 8.0 B/s | the same |
| camp, flap | the same | the same |

The same 7 of 8,000 seeds of the fault search failed. While an application is down, its node now signs each flow every 40 s, where it did every 60.

## What I got wrong

- **Switching a rule off and passing the tests proves little.** A heavy found case is played at one timing. The word's copy of `Blocked` passed that way, and I dropped it.
  At eight timings it failed three cases: a source whose pieces have all been taken is never refused, so it hears of the blockage in no other way. It is back, signed.
- **The source swallowed its mirrors' queries**, since it asks for itself. That was right while the word was pushed. Once it went only to those who had just asked,
  a holder behind the source suspected it. Passing them on costs 0.2% of bytes.
- **A longer wait needs a push.** A holder that asks every 40 s heard of a settled doubt too late. Whoever is told that pieces are stored is now owed their notice.
- **One treatment for every query cost air.** A query before sending followed other holders' chains too, and its asker was owed outcomes for 20 s, not 5.
  No small workload showed it. Undoing both on `scenarios/copy-pressure.toml`, over eight seeds, took queries from 251,000 to 189,000, notices from 111,000 to 100,000 and bytes
  from 324 to 309 MB. Readings delivered rose from 22,374 to 23,284 of 24,000, and the tasks' p99 from 53 to 56 s. Queries still outnumber notices there.

## Switched off, and kept

`experiments/node-switches.patch` has the switches.

| rule | without it |
| --- | --- |
| `Control::Floor` | The survivors of a backlog with mixed lifetimes do not all arrive. |
| Word from off the route does not stop what is leaving | 7147620 failed 2 timings of 36, with five other rules off too. |
| A notice goes to its own destination if it splits a message | A post keeps the start of a file for ever. |
| Offers are put off while another neighbour is sending | fire-day, four seeds: 0.3% more bytes, and files' p99 624 s for 589. |
| A busy destination delays its signal for the notice | camp: 2.46 bytes for 2.31, and readings 4.9 s for 3.8. Doing it at every destination gains under 1%. |
| Mirrors ask their source | staging: 0.7% fewer bytes. But a mirror that missed a notice would keep its copy. |

Spacing notices 5 s apart, not 1.5, saved under 1% of bytes on five workloads. So a notice is still 82 bytes for each reading on a quiet flow, 64 of them its signature.
`Outcomes` stays a message, because an answer to `Close` must cross gaps that a query cannot. `Disowned` stays, because it drops a copy and `Returned` does not.
