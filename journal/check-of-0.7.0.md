# Checking the promises of 0.7.0

Someone who wrote none of the product listed its promises, recorded what applications sent and got back on real processes under faults, and held
the records against the list. The binary was 4f03e473, so later commits are not covered. The machine's 32 cores had a load of 35 to 230 from other work.

| what was played | runs | messages | faults |
| --- | --- | --- | --- |
| the outside audit: all its 32 shapes, on seeds from 971001 and 972000 | 46 | 108,849 | 3,241 |
| `python3 -m audit local`, on seeds from 97101 and 972010 | 13 | 135,576 | 482 |
| random orders of files, waiting tasks, plain tasks and cancellations, among kills, cuts and upgrades from 0.6.0 | 11 | 1,849 | 263 |

## The promises

| from | promise | IP radios | modems |
| --- | --- | --- | --- |
| brief | An accepted message is kept until it is delivered or expires. | kept | none lost, but many were still held at the end |
| guarantees | It is on two disks in 30 s, and outlives either. | kept | none lost, but barely tried |
| brief | A full node refuses, and says why. | kept | no store filled |
| brief | A message arrives at most once, unchanged. | kept | kept |
| brief | Tasks run in issue order, and pass only one that has ended or was lost with its issuer's disk. | kept | kept |
| brief, guarantees | `delivered` and `expired` are true and final, and reports come. | true; needless doubts | true; late |
| brief | Messages arrive within 30 s on a path that is 60 s old. | kept, except in `field` | **broken** in 9 runs of 12 |
| guarantees | Wrong clocks end nothing early, and power cuts and flipped bits lose nothing. | kept | wrong clocks only |
| any-post | Some post gets the message, and each at most once. | kept | late |
| groups | An order reaches each member once, and the post shows no false state. | kept | late |
| groups | A waiting task keeps its place, also when an upgrade converts it. | kept | kept |
| groups | A waiting task runs only after its file. | **broken**, and since mended | not seen to break |
| security | A relay's disk shows no reading, task or file. New keys lose nothing. | kept | disks only |
| radios, power | Duty cycles hold, and sensors sleep. | they slept | held; on LoRa none slept |
| changelog | A loaded fleet upgrades from 0.6.0 through kills, and loses nothing. | kept | one run: none lost, late |

No record covers the brief's three failures at their scale, shares of airtime, bounds on copies, carriers on modems, leaves, drivers of real radios, metered radios,
alarms, the console, or anything that takes over nine minutes. Gateways, MQTT and revocations have only single scripts and `mixed-keys`. The fault search was not part of this check.

## What broke

**A task ran although its file had expired.** One run of 46 showed it, just after its member was upgraded, so the first guess was the upgrade. A script with one expired file
was right, and so was one with five later files. The cause is in `has_had`: a file that the ledger has outgrown counted as delivered, which was sound while the post waited for the
receipt. It takes four later stretches of delivered files, with gaps between them, and no upgrade. 0.6.0 is right. `orders/task-runs-though-its-file-expired.py` shows it. The 11 runs
that were aimed at waiting tasks missed it. It is mended in 1e4e01a7. On a build with that, the script is right with and without an upgrade, and a task whose file was delivered before as many others still runs.

The lesser ones are in the known issues:

- Four of the five runs with `--varied` on IP radios ended a plain task `in_doubt` that had never run. Each time its issuer had just lost a disk. The guarantees admit that for a device that
  remembers an errand, and the audit did not. It excuses that since e68842c5, which is a looser check.
- `field` 971022 left a backlog behind a full relay of 128 kB. The first run lagged by 2.4 s and so proves nothing. Its 235 "lost" readings were beyond the 60 or so that it traces at a source, whose status
  still owed 402. To tell load from a fault, the seed was then played on both releases at once: 88 readings were late, and 196 on 0.6.0. Both left one cancelled task `overdue`.
- In `mixed` 971015, a retry after a restart reached the second post with an age that was 0.6 s too low.

On modems, the audit's four hops of LoRa delivered 3 of 80 messages in 374 s. Two more findings there are limits that the guarantees name: a retry under a booking from a lost disk ended
`in_doubt`, and a task that had ended, and was lost with its issuer's disk, was passed with no final report.

## What rested on earlier releases

- `audit local --varied --upgrade-from` crashed, because it gave the fleet a joint key, which every fleet since 0.5.0 has. That step is gone, so messages for any post now begin earlier.
- The outside `mixed-upgrade` stops for the same reason. It was played three times from a copy without that step, in which all old nodes are upgraded and none is excused a doubt.
- The outside audit's `sent_after_its_file_was_cancelled` came twice, within 0.5 s of the cancellation. A task now waits at its member, so a cancellation can come too late.
  Its `awaiting_key` and its complaint about the probe for an RNode are false alarms too.

## The testers' scripts

Of the 143 that CI does not play, 127 were right.

| scripts | verdict | why |
| --- | --- | --- |
| `unread-reports-take-the-airtime` | bug | It is on 0.6.0 too, and is now a known issue. |
| `new-post-delivers-what-is-expired` | bug | The guarantees name it under "New posts". |
| `gateway-downtime-revives-task`, `repeat-after-gateway-downtime` | no verdict | A gateway no longer acknowledges what only its spool has. With `one_disk`, both are right. |
| `full-card-stops-the-inbox` | timed out | It sleeps at each empty page, and one now comes before every page. A copy that stores that page's position is right. |
| four that need 0.4.0, and one that needs a package of 0.2.0 | not played | Running beside those releases has ended, and no build of them was at hand. |
| three that need dtn7, and one that needs rumqttd | not played | Those programs were not at hand. |
| `successor-restart-repeats-task` | no verdict | It has none on 0.6.0 either. |
| `failing-fast-radio-keeps-the-meeting` | no verdict | A message was refused under load, for a cause that the script does not show. A second run was right. |

## Against 0.6.0

34784444 and e68842c5 were timed in turn on one machine of 32 cores. Its host disturbed the second run of each. The ranges overlap, so the round shows neither a gain nor a loss on IP radios.

| runs 1; 2; 3 | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| batched accepts, thousands a second | 110; 116; 78 | 109; 76; 88 |
| single accepts, as a share of the disk's sync rate | 0.29; 0.30; 0.35 | 0.35; 0.33; 0.33 |
| a backlog through three nodes, thousands a second | 112; 112; 93 | 97; 70; 97 |
| `heal-storm` on 1,000 processes, cut to 115 s: the drain, s | 78; unfinished; 59 | 59; unfinished; 68 |
| its processor time, s | 275; 342; 265 | 256; 366; 278 |
