# A group is one message for each member, accepted in one commit

An operator wants to send one task or file to thousands of devices, and to know who has it. Release 0.4.0 had orders at a post, but they were only tasks, they went
in batches of 128, and a full store could accept half of one.

## What a group is

| option | verdict |
| --- | --- |
| a flow whose destination is a group | Not built. Ledgers, notices, bookings and task order all assume one destination, and a member would need to merge two flows to order its tasks. |
| one ordinary message for each member | Chosen. Reports, doubt, cancelling and `trace` needed no change. |

The node checks every member, writes every message, and only then accepts any. If one is refused, it abandons the rest, none of which has left. The commit is atomic, so a crash cannot split a group either.

At a post, an order leaves out the members that the node names as the cause of a refusal. Otherwise one revoked sensor would keep "evacuate" from its whole group, which 0.4.0 did not do.
So that refusal names all such members at once. With one name at a time, 4,000 lapsed bookings would have taken 4,000 calls.

A task is still stored once for each member, at about 300 bytes beyond its text. Only a file that spreads as an object is stored once.

## Where a task waits for its file

| option | gains | costs |
| --- | --- | --- |
| at the device | It runs the moment that the file is whole. | It has a place in the issuer's order, so every later task waits behind it for as long as the file takes. It needs a new rule in the inbox, and 0.4.0 cannot take it. |
| at the post, until the member's receipt (chosen) | Nothing waits behind it, and the node is unchanged. | It takes a round trip more, and needs a post. |

A held task has no booking that its caller can keep. Any later task for that device would lapse the booking, and after a restart the retry could be skipped as overtaken.

### When the folder or the disk is lost

At first the post trusted its folder. On real nodes, a restored folder then showed `expired` for a task that had run, and could not cancel one that was on its way.
A replaced post sent the task again when the commands were repeated. `tests/post/test_held_tasks.py` has each case.

| option | verdict |
| --- | --- |
| A flow of its own for the task, named after its file's id | Not built. The device would take it for a later start of the issuer, and close that issuer's other tasks. |
| The device remembers which file each task followed | Not built. It alone covers every case, but needs a new note and a new outcome in the inbox. |
| The post gives up its held tasks at every restart | Rejected. A power cut would end a rollout that takes days. |
| The post asks for its node's keys, once in each start (chosen) | Keys last as long as their tasks. They answer only on the disk that sent the file, so on any other the post says `unknown`. |

A folder that is current beside a new disk cannot be told from an old one, so it too gives up. A folder and a disk that are restored together look like a restart, and send the task again. The device [now skips it](last-known-losses.md).

A disk that was lost while a file spread, beside a folder that was not, left every member without the file: the folder had ids for all, so repeating the order sent nothing.
A repeat now submits, under the caller's bookings and for the rest of the lifetime, the files that the node no longer knows.

## Choosing members

Ranges, roles and areas are words in the order's existing `group` field, which the post works out. Separate fields would have needed a parser in each of four front ends. A group's name always comes first, so no name
of 0.4.0 changes its meaning.

## Tests

The audit sends tasks and files to random groups, and cancels some. Its first runs showed a file of 6 kB that reached a full member 100 s late, before a small object could wait in memory.

`repeating_an_order_sends_only_to_the_members_that_a_full_store_refused` required that a full store accept part of an order. It is replaced by
`an_order_that_a_full_store_refuses_goes_to_nobody_until_it_is_repeated`, which requires that it accept none, and still checks that a repeat after a restart sends nothing twice.
The checker has a new rule, "group accepted in part". In its first search, that rule fired in hundreds of seeds. The fault was in the simulated application, which took a group's message into a batch of single ones.
