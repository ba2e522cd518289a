# The gateway's spool is a cache of what its node holds

## The problem

The gateway acknowledged a message to its node, and a bundle to its peer, as soon as it was in the spool. The spool was then the only holder, and
an old copy of it looks just like a restart. Cases K33, K34, K36 and K37 of 0.4.0 all came from that, and so had a dozen earlier bugs, whose fixes
were renewal, adoption by a second gateway, failed results, and records of what had been offered.

On 0.4.0, `old-copy-of-a-spool.py` shows a peer's acknowledged reading lost (`HOW=lost`), `finished` for a task that the peer had (`quiet`), and a task that ran twice (`keyless`).

## The design

- **An export stays in the inbox** until all its bundles have left. The head is acknowledged by position and the rest by id. Lookouts find what waits behind the head.
- **A second gateway does the same** with the message that carries the bundle, so the mesh's own receipt takes the peer's word back to the first. Adoption goes.
- **A bundle's lifetime is its message's plus `export.lifetime_s`.** It leaves while the message lives, so nothing needs renewing, and no first fragment can expire before the last has left.
- **After a start, cached bundles are dormant** until the node shows their messages again. A task leaves only while the node lists it, which also lets a cancellation work.
- **The gateway takes the inbox over from itself at each start.** The node then refuses to call expired anything that was served before, so the spool's word is never needed.
- **A peer is acknowledged once the node has accepted.** Until then it is refused for lack of resources, and the bundle is kept all the same.

| choice | the other option, and why not |
| --- | --- |
| Cached bundles are on disk | In memory, a crash would cut and encrypt a file anew, and the peer could not join the two. |
| Refuse and keep | Refuse and drop lets a later task pass one that waits for its retry, and wastes a short contact. Withholding the answer blocks all later answers, and peers hang up. |
| `in_doubt` for what waits through a restart of the gateway | The spool's own record of offers gives `expired`, and that is false for an old copy. |
| What earlier releases spooled gets ten more years, once | Keeping renewal for it alone would have kept all of that code. |
| A key outlasts its hour only if its task is also booked | For every task, it breaks a program that reuses a key after an hour, as 0.4.0's manual allows and `a_key_makes_a_new_message_after…` demands. |

## What we got wrong

- We thought that an old spool could at worst repeat a bundle under the same id. But the creation time came from the gateway's clock, so the repeat was a new bundle.
  `gateway-under-faults.py HOW=copies WAY=second` had 835 of 5,795 messages leave twice, since exports wait long at a second gateway. The time now comes from the date that the source sealed.
- What ended behind a waiting head got no final report until the head moved, which can now take days. Skipped entries are acknowledged by id.
- The first version of that script stopped at the first report for each message, and so took a passing `in_doubt` after a lost disk for the last word. It now waits for `delivered`.
- A watch showed what had been acknowledged by id as if it still waited. A sighting now says so.
- With status reports waiting for room, new bookings took whatever room was freed: 5,833 of 13,080 reports came. Nothing is booked now while reports wait.

## Costs

Real processes on loopback, 20,000 messages of 300 bytes, one run each on a machine with a load near 40. 0.4.0 is a release build and the other a development build, so these are upper bounds.

| | 0.4.0 | now |
| --- | --- | --- |
| From a peer, pipelined: acknowledged, and delivered | 1.1 s, 1.7 s | 1.8 s, 1.8 s |
| The same, one at a time | 1.8 ms each | 5.5 ms each |
| A backlog goes to a peer that comes back | 0.8 s | 2.3 s |
| CPU of node and gateway while that backlog waits | 0.2% | 0.8% |

An upgrade of two gateways with exports and files waiting in both, and each mixed pair, delivered everything once.

- An export needs a lifetime, and its gateway's node a store, that outlast the peer's absence.
- Sequence numbers of 32 bits can collide where 62 could not. It takes two starts of one source, both exported with creation time zero, and both still known to the peer: about 2n in 4 billion for n messages each.

## What cannot be mended

- **Bundles between two peers (K35), and fragments that wait for the rest.** Once the sender has let go, the spool is the only disk, and a copy of it looks like a restart. The gateway could refuse every such bundle
  until the next peer had it. But then it would store nothing for anybody, which is a relay's job, and a sender with a window could never get past the first fragments. Custody does cover fragments.
- **A peer's task after a reboot that mends every clock (K42).** Clocks two hours ahead and a cut of half an hour leave the same disk and the same clocks as clocks five hours ahead and a cut of three and a half.
  The task lives in one and is over in the other, so it is not passed on. Exported tasks no longer have this case, since the node gives their age.

## What a second reader found

**A task could leave under two ids.** Its creation time depended on the gateway's clock if its issuer's was ahead or unset, and on whether that clock was confirmed. Now only the message enters it.

| option | why not, or why |
| --- | --- |
| Hold back a task that an earlier start was served and the spool does not know | Every task that waits for room through a restart would be lost to doubt. |
| Creation time zero for every task | Tasks would have only 32 bits to tell them apart, and a far gateway could no longer check a task's age block against its date. |
| **The issuer's date less a day, or 30 more bits of the id as a time in January 2000** | Chosen. With a confirmed clock, a peer finds the same time left by the date as by the age. |

It costs this: with an unconfirmed clock, a peer that goes by the date whenever there is one keeps a task too long. Only dtn7 did so before. The same holds for an issuer that is over a day ahead.
Readings kept their true creation times, and could leave under two ids until [no clock entered any id](gateway-dates.md#no-clock-enters-an-exports-id).

**Sequence numbers.** No task is undated now, so no two share an id. An undated reading has only the 32 bits that ION keeps, which cannot name every start of a source, and a counter would be lost with the spool.
The same change mended that.

**After a restart, a later task passed a cancelled one that was on its way to a second gateway.** The node no longer showed it, so its bundle was dropped from the line. It now keeps its turn until the mesh
reports on it, or it ends. An old spool would wait for that report in vain, so the gateway also traces the message that carries it.

**A cancellation did not reach a second gateway** (`a_task_that_is_cancelled_while_it_waits_at_a_second_gateway…` failed). The first now cancels the carrying message, and the task ends `expired`.
If the second has restarted, that message ends `in_doubt`, and a report does not say whether that is final. We guessed that this needed a new word from the second gateway. But `trace` tells the two apart,
and the first already traced carrying messages after a restart. So later tasks go on at once, whichever gateway restarted (`nor_does_it_leave_or_hold_up_the_next…`).

**`a_gateway_that_waits_with_a_file…` hung in 4 of 11 runs.** Its peer stopped reading at the file's last bytes, but a short last fragment passes the others. It now reads until it has every byte, and compares them.
Two other tests now keep their sessions open while they wait for a receipt.

`an_exported_task_keeps_its_own_lifetime` and `an_exported_task_has_the_nodes_age…` compared a task's lifetime or age, which are now raised alike. They compare the time left, as exactly.

## Tests that were replaced

The rig now plays a node that shows its messages again after a restart, and a reading's lifetime there is 30 days.

| test | it demanded | now |
| --- | --- | --- |
| `an_export_waits_however_long…`, `an_export_outlasts_any_wait…` | renewal beyond 30 days | the same up to the message's end, with no acknowledgement before the peer has it; `upgrade.rs` has 1,000 days for old spools |
| `a_file_whose_first_fragments_have_expired…`, `a_large_export_is_completed_after…` | completion after 30 days | `a_file_of_which_the_peer_had_a_part…` |
| `a_large_export_that_a_restart_begins_again…` | sending it all again | `a_large_export_goes_on_after_a_restart…` |
| `an_exported_task_that_expires_is_counted…`, `…is_not_called_lost` (two), `a_task_fails_only_if…`, `the_issuer_hears_of_a_task…`, `only_the_mesh_can_say…`, `the_issuer_of_a_task_that_expires…` | failed results | the same cases with `disclaims`, and two tests of restored spools on real nodes |
| `a_booked_task_fails_if_its_node_never_had_it` | a failed result, by `trace` | deleted: such a task ends `in_doubt` |
| `a_file_that_the_second_gateway_must_join…` | adoption | no acknowledgement before custody |
| `urgent_exports_cross_as_alerts_unless…`, `an_alert_passes_a_backlog…`, `an_alert_that_a_backlog_has_caught…` | readings for a post | marked alerts; the limit on alerts sets up the last |
| `a_task_that_is_read_just_after_a_pause…`, `…ages_through_a_pause` | a date that times the pause | every task is refused |
| `only_a_task_takes_a_key…` | a task with no key | it waits |
| `a_message_that_was_exported_before_its_turn…`, `nothing_that_went_before_its_turn…` | turns | `an_export_that_left_just_before_a_crash…`, `nothing_that_has_left_is_forgotten…` |
| `no_status_report_is_lost_on_a_full_disk` | all bundles leave before any report does | the same count, with bookings, and a peer that takes reports after 100 rounds |
| `a_peer_cannot_pass_its_bundle_off…`, `…dated_only_by_a_clock…` | lifetimes of one day | the new lifetimes |
| four tests in `cli/tests/node/gateway.rs` with `passes_a_file`, `kills_leave_no_gap…`, `test_a_gateway_does_not_forward…`, and the scripts for a gateway | `delivered` while the peer was away | they wait for the inbox, or let the peer take it |
