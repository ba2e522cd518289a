# Checking the promises of 0.5.0 together

Each new feature had been tested alone. Someone who wrote none of them listed the promises, and extended the audit to play them together. `audit/everything BINARY RELEASED_BINARY` repeats the check.

## The promises

| from | promise | check | IP radios | modems |
| --- | --- | --- | --- | --- |
| brief | An accepted message is kept until it is delivered or expires. | `accepted_is_kept` | kept | kept, though some were still held at the end |
| guarantees | It is on two disks in 30 s, and outlives either. | `accepted_is_kept` | kept | none lost, but barely tried |
| brief | A full node refuses, and says why. | `refusals` | kept | no store filled |
| brief | A message arrives at most once, with its very bytes, packed or not. | `at_most_once`, `keys_and_ids` | kept | kept |
| brief | Tasks run in issue order. | `task_order` | kept | kept |
| brief, guarantees | Reports come, and are true. | `reports_come`, `reports_are_true` | kept | late; two needless doubts |
| brief | Messages arrive within 30 s on a path that is 60 s old. | `prompt_delivery`, `prompt_receipts` | kept | **broken** |
| groups | A group is accepted whole, and each member has every guarantee. | `groups_are_whole`, all | kept | late |
| groups | A task waits for its file, comes once, and shows no false state. | `orders_are_true` (new) | kept | late |
| any-post | Some post gets the message though another burns, and each at most once. | `some_post_has_it` (stricter) | kept | late |
| security | A relay's disk shows no reading, task or file. | `relays_read_nothing` (new) | kept | kept |
| radios | No restart or lost disk renews a duty cycle. | `duty_cycle_holds` (new) | | kept |
| power | Sensors sleep, relay for each other, and keep every promise at a period under 12 s. | `sensors_sleep` (new), all | kept | late; on LoRa none slept |
| operating | A loaded fleet upgrades from 0.4.0 node by node, through kills, and then takes a joint key. | all | kept | 0.4.0 has no modems |

Forgery, revocation, the quarantine, metered radios, stalled posts and `power save` were not played. `audit/README.md` says where most of them are tested. The stores were in memory, so syncs were not tested either.

## What the audit lacked

- Its bodies were random, so nothing packed. With `--varied`, the sensors' bodies pack to 54 to 77%.
- It held a message for any post to the deadline of the *later* post, so a burnt post excused any delay. It did not check such messages for needless doubt, warnings after a final report, or delivery after their lifetime.
- It took every upgrade for a partition, which is true only of 0.2.0, and sent nothing to any post afterwards.
- Its heavy runs failed, because a node on an empty folder now waits 15 s for a mount, and so outlasted its recorded fault. A wipe now leaves the file `lost`, as the manual tells an operator to. No limit changed.

One rule is looser: a sensor that is stopped in sleep may raise `overdue` one period later. Booked messages for any post carry no key, since a file met the known issue of a small store that is full of keys.
`audit/test_features.py` plants a fault for each new finding. On a real record, the search of the disks makes 3,125 findings once the excuse for 0.4.0 is taken away.

## Results

Seeds 100 to 107 ran on e458a31e, and showed the two faults of the audit above, and the same lateness on modems. Seeds 200 to 207 ran on 7eb9f87b:

| run | messages with one destination | verdict |
| --- | --- | --- |
| plain, with reboots | 9,571 | kept |
| varied, with a burnt post | 27,402 | kept |
| upgrade | 27,619 | kept |
| sleep, with reboots and a burnt post | 235 | kept |
| sleep, with an upgrade | 221 | kept |
| 50 kbit/s | 237 | 39 late, and 8 files still held |
| 50 kbit/s, with sleep | 242 | 88 late, 12 still held, and 2 needless doubts |
| LoRa at 10%, with sleep | 75 | 52 late, and 46 still held |

The two doubts were of messages accepted 16 and 21 s after their destination lost its disk, which then took minutes to arrive. The guarantees list that as a limit of slow links. The audit allows 10 s, and still does.

The lateness at 50 kbit/s needs no fault. These runs have seed 105, no faults, and a busy machine. Only the first two have orders:

| groups' files of 5 kB | collisions | late, of about 200 | late, for any post |
| --- | --- | --- | --- |
| from both posts | yes | 50 | 47 |
| from both posts | no | 11 | 0 |
| from one post | yes | 24 | 15 |
| none | yes | 0 | 5 |

Seed 1, with only 75 s of load and no burnt post, kept every promise at 50 kbit/s.

The likely cause is that casts collide at relays which hear two casters. It was not traced or mended. The mock modems spoil both frames in any overlap, which may be harsher than real ones.
