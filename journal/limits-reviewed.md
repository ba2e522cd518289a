# Where the manual promises less than the brief

A model that had not written the code listed 44 such places in the manual of 0.3.0, and ten limits that had been added to it after a failing run. Each is
now *fixed*, a [*known issue*](../docs/known-issues.md), or a *limit* that no design avoids. The numbers are that list's.

## Never dropped

| | what the manual said | how it ended |
| --- | --- | --- |
| 1 | A message with no second copy is lost with its disk. | A limit while no link could have carried it. Fixed for [lossy links](bugs/second-copy-late-on-lossy-links.md) and [batches](bugs/batch-misses-its-second-disk.md). The rest is a known issue. |
| 2 | Mirrors stop at three, and two disks can go at once. | A limit. Silence is all that a source hears of a mirror that has flown off or has burnt. Replacing every silent one is the brief's copy explosion, so any design has a last one. |
| 3 | Syncs must be honoured; damage to the last commit and a deleted segment go unseen. | The first is a limit: a node learns that a write is safe only from the disk. The others are fixed ([commit](bugs/damaged-last-commit-is-dropped.md), [segment](bugs/missing-segment-goes-unseen.md)), except just after a power cut. |
| 4 | Revoking a key loses messages under it. | Fixed while the source lives. Otherwise a [known issue](bugs/revocation-loses-a-burnt-sources-messages.md). |
| 5 | Going back a release loses what came since, and 0.2.0 cannot talk to later ones. | A limit of those releases, which cannot be changed. |
| 6 | `delivered` can mean a spool or a broker. | Fixed for [a killed broker](bugs/killed-broker-loses-what-the-node-let-go.md) and [a spool](bugs/export-expires-after-delivered.md). What another program drops after it has acknowledged is a [known issue](bugs/broker-loses-what-it-acknowledged.md). |
| 7 | `may_drop`, and `recv \| head`. | The first is the operator's own request. The second is a limit: a writer cannot learn how much of a pipe was read. |
| 8 | A large message must fit whole at its destination. | A limit of an inbox whose entries are on disk. A source out of reach cannot know the destination's room. It keeps the message, and reports it. |
| 9 | A small store on a full disk may wait for room. | A known issue. |

## At most once, and expiry reports

| | what the manual said | how it ended |
| --- | --- | --- |
| 10 | It holds only from the acknowledgement. | A limit. A reply that was lost and one that was handled look the same to the node. Storing the position with the effects closes the gap. |
| 11 | An application that is restored with its node gets messages again. | A limit. Nothing that survives knows of the first delivery. |
| 12 | A retried task runs as a new one after a restore. | [Fixed](bugs/retry-runs-as-a-new-task.md) where any report was read since. Otherwise the restore leaves no trace, and the task still runs only once. |
| 13 | A key lasts an hour, and ends with the disk. | A limit of names that the caller chooses, in a bounded store. Bookings outlast both, and the clients use them. |
| 14 | MQTT consumers and DTN peers can get a message twice. | A limit. After a lost acknowledgement the sender must repeat or risk a loss, so the receiver drops repeats by id. |
| 15 | A copy of a newly enrolled folder can deliver twice. | A limit. It is the same bytes as a node that has never run. |
| 16 | `in_doubt` with no lost disk. | Fixed [at a bridge](bugs/task-that-waited-at-a-bridge-ends-in-doubt.md). A limit once an entry was served, since it may have run. A [crash at hand-over](bugs/known-crash-at-hand-over.md) is a known issue. |
| 17 | A doubt stays until it is settled. | A limit. With the disk and the record both gone, either choice may repeat or lose it. Needless doubts are known issues. |
| 18 | `expired` needs the destination. | A limit. Only the destination knows that no copy was delivered, and `overdue` comes with no path. |
| 19 | No `overdue` from a successor or a restored source. | A limit for what it has forgotten. For the rest it is a known issue. |
| 20 | An export expires with no report. | [Fixed](bugs/refused-export-expires-after-delivered.md). |
| 21 | A retry can be delivered after `expired`. | [Fixed](bugs/retry-after-a-final-report.md) while either end remembers. Once neither does, it is a new message to both. |
| 22 | Wrong clocks make reports early or late. | A known issue, with a [proof](clocks-that-jump.md) that no node can tell. |

## Order

| | what the manual said | how it ended |
| --- | --- | --- |
| 23 | "Reported expired" means written at the device. | Kept on purpose. The report is durable and on its way, and waiting for its arrival would stop a device that has no path back. |
| 24 to 26 | Timers skip live tasks. | [Fixed](bugs/live-task-given-up-by-a-timer.md). |
| 27 | A retry that could run out of turn is skipped. | [Refused](bugs/accepted-retry-vanishes.md) where the issuer can tell. Otherwise a limit, since running it would break the order. |
| 28 | The checker excuses any gap after a lost disk. | Fixed. It excuses only a task that went with its issuer's disk and was overtaken. |
| 29 | No order through the gateway. | [Fixed](bugs/tasks-pass-at-a-second-gateway.md) for tasks. |

## 60 s, then 30 s, and the three failures

| | what the manual said | how it ended |
| --- | --- | --- |
| 30 | Only if the links can carry them. | A limit, by arithmetic. Tasks go first. |
| 31, 44 | Files have no time limit, and flapping links are not judged. | Fixed: [files are judged](bugs/verdict-gives-files-no-limit.md), and `crates/lab/tests/promises/stranding` demands headway in contacts of 2 s. A path that lasts under 60 s is outside the 30 s. |
| 32, 39 to 41, 43 | Late on slow radios, in crowds and after overloads. | Known issues. |
| 33 | The checker excuses short and very lossy links, and ends that lost a disk. | The simulator's page lists what it still excuses. |
| 34 | Nothing is delivered until the inbox is read, and tasks wait after a blackout. | The first is a limit, since only the position shows an old disk. The second is a [known issue](bugs/known-tasks-wait-after-blackout.md). |
| 35 | Lookups end at 300 to 500 hops, and a backlog takes no detour that leads away. | A known issue. |
| 36 | A captured node can delay and forge beacons. | The delay is a known issue. Forged beacons do no more than jamming, which no design prevents. |
| 37 | A task waits for a file at the gateway, and a receipt can take a minute. | The first is [fixed](bugs/task-behind-a-file-is-exported-late.md). The second is a known issue. |
| 38 | The heal storm misses the 30 s. | [Fixed](bugs/heal-storm-misses-its-drain.md). |
| 42 | The bound on copies is as large as the fleet. | It is a bound, and the fault search checks it. What it costs in `copy-pressure.toml` is a known issue. |

## The limits that followed a failing run

Nine of the ten are above: a crash at hand-over (16), a slow receipt (37), a slow second copy (1), a power cut of all nodes (34), a retry after a final
report (21), a restore that looks like a restart (12), forgotten starts (17), "if the links can carry them" (30), and the table of known failures, which is now the list of known issues.
The tenth, late delivery by a node that has met nobody, is fixed where clocks are right, and is otherwise part of 22.
