# What was served, across a restore

**The problem.** Six scripts on real processes (`restore/` among the finds, N1 to N6) showed that one restore of a device lost live tasks, ran a cancelled one, and called a started one `expired`.
The fault search never saw them, because its applications act on a whole page at once. They never hold a task that is served and not started.

| case | cause | change |
| --- | --- | --- |
| N1, N2 | After a start, every served task is owed an answer. A restore put them in doubt, and the answer signed each doubt as skipped for good. The issuer let go, so later tasks passed and a cancellation sent nothing. | An answer leaves out a doubt that can still be settled, of any class (`tell_outcomes`). An issuer also asks again when a given-up task is cancelled, for devices of 0.4.0. That last part has no test. |
| N3 | A position shows nothing of the page after it, so a copy from before that page passed for a restart. | The record is asked for after every start. |
| N4 | A later task that only may have run counted as proof against an earlier one. | It is no proof. The earlier runs if it was served too, or its issuer vouches for it. Otherwise it waits, and is named. |
| N5 | Between the two bounds on its age a served task is neither live nor late. It was moved out of the way, and what has been moved cannot be disclaimed. | It keeps its place if it will be late within 10 s. |
| N6 | The first read waited 30 s, and only its page began the record. | The read that begins a record waits 10 ms, in Python and Rust. `follow_inbox` stores a position before it takes anything. |

**Tests.** `restores::` in `promises`, of which the five for N1 to N5 failed before, and `test_the_record_of_a_new_device_begins_before_anything_has_come`.

The audit then showed a watcher one task twice. A stale task that is moved behind other entries was not remembered as moved, so it was shown as a message at both places.
The rule is as old as 0.4.0, but nothing now expires before the record has come, which probably made it likelier. A moved task is now shown at its first place only
(`a_watcher_sees_a_stale_task_once_though_it_moves_behind_a_reading`, which failed before).

## Options for N3

- *A position that names the page in hand.* It needs no change in the node, but helps no program that keeps its own record as 0.4.0 described.
- *Wait for a record from everyone.* A device that boots, reads once and stops would never be served anything.
- *Wait only for an owner that presented one last time* (chosen). That takes one note. Nothing is held back unless something is about to expire or a source has asked a question, and then the first page is empty. The clients read again by themselves.

A search over what an application may do with its pages (`restores::search`) then failed at its 28th seed: a copy from before the first record lacks that note. So the first record revises the log, and the next position shows such a copy. 2,000 seeds pass.

With no record it cannot be done. In one history the task never came, and in the other it started and the disk went back. The disk and the position are the same in both. That was wrong: [the position can be made to differ](bugs/task-that-ran-is-called-expired-with-no-record.md).

## Options for N5

Keeping a moved task open to disclaiming would need no bound. But its owner may have read past the old entry and forgotten that it passed the task on, and `expired` would then be false. A task whose age is less certain than 10 s is still moved, and ends `in_doubt`.

## Results (K49, K50)

A device took a result for any id before its first read, and for good after a lost disk. It now needs its disk, the record, or the caller's word (`?served=true`). Until the owner has had its say, the refusal is the temporary `not_known_served`.
I first meant the clients to present position and record from inside `finish`. That disturbs a page that is half handled, and displaces another thread's read. The caller's word needs no state, and the clients give it only for a task that they have read or have on record.

## Acknowledging by id (K53)

The call now only names messages, in a note. The first position of a later revision acknowledges them (`inbox/named.rs`).

- *Return a position from the call.* The node does not know how far the owner has got, so storing it could move the owner back. The read with `max=0` that 0.4.0 asked for already gives the right one.
- *Hide the entries at once, and hold back only the receipt.* That makes a repeat likelier, since the source still has the message, and hides the caller's mistake until a restore.

It costs a note for each flow in a call, and the receipt waits for the next read.

An id does not say which serving is meant. If the disk was restored between a page that showed a task as skipped and the call that named it, and the position did not show that, the task was called delivered.
So the call can say `?skipped=true`, as the gateway's and the bridge's do, and the note keeps that word (`nor_if_the_restore_does_not_show`). Doubting every id that a start has not served itself would need no word,
but any restart between a page and its call would then cost a receipt. If the position does show the restore, what was named in that start goes to doubt.

That left the false `delivered` to every program of 0.4.0. So we now do both. A call with no word is believed only of what this start has shown, and `?skipped=false` keeps the receipt across a restart.
A restart and a restore leave the same disk and get the same call, so an old program must lose either its receipt in the one or the truth in the other. It takes one index in memory, and no note.
A watch at first counted as showing once the owner had had a page. But a watcher has no name, so after a restore and a short page a console vouched for a task that the owner meant as skipped
(`nor_if_another_program_has_watched_it_since`). Watches now count for nothing. Beyond the owner's pages, a call is believed only of messages that are surely newer than this start, which no lost disk can have shown.

The notes could at first take the very last of the room. After some 150 calls with gaps between them, a full store of 128 kB refused every read for good, since the read needed more room than the calls had left.
A call now leaves room for the largest step of that read (`calls_by_id_leave_a_full_store_the_room_to_read_on`).

## Programs written for 0.4.0

On real processes, 0.4.0's `follow_inbox` and `task_runner.py` keep working through restarts and cancellations, and the runner through a wipe. So does a program that stops keeping a record, after two empty pages.
A cancellation after a restore works with a device or an issuer of 0.4.0, though not with both. Two kinds of program waited for ever.

- One presents a record and reads once in each start, and something waits to expire each time. Not waiting for its record would bring back N3. But only the expiry need wait, and we had held back the whole page.
  The page is now held back only for something that could pass for alive, such as a cancelled task. The program gets the rest a start later at worst, and its test passes.
- One retries a result after a lost disk, and does not read meanwhile. A final refusal would make 0.4.0's `task_runner.py` drop the result, which it now gets through.
  No design avoids this. The disk and the call are the same whether the task ran or its id is wrong. To send the result is K50's false `finished`. To take it and wait for a record, which may never come,
  loses what was confirmed. Only a refusal is left, and its test is expected to fail.

## The wait for a late mount

The audit's `field` 90412 had two messages in doubt that were accepted 16.1 s after their post had started on an empty disk. The wait of 15 s lasted 16, since the node looked every 2 s. It now looks every second.
Dating that loss from the start of the wait would clear more, but a spare machine may wait for its disk while the node still runs on another.

## Two starts of an issuer (K57)

I expected a forgotten order of starts. The trace showed a wrong record: an entry had a `later_start` whenever a later start had a task *behind* it in the inbox, so the record said that the later start had run. Only a retry has a later place, and a note now marks the flows that have one.
In the script 37 of 60 tasks run, where at most 20 did. The rest are in the hole or behind it. A record that 0.4.0 wrote stays too careful until that issuer's next task.

## An order that was cancelled despite a record (K58, seed 1150014913)

No doubt is involved, and the device never notices its rollback. A task of 5 kB is crossing a link of 20 kbit/s that loses 29%, among four others. The next task is small and arrives at 31 s. The device names the missing one, as it must, and the operator
cancels it at 62 s. With the device's fault taken out of the case, the task arrives at 65 s. Hiding tasks that are on their way from `blocking_tasks` would make a long wait silent, so nothing was changed, and the seed stays listed.

## A hang

`end_doubt` marked its flow as changed even when it did nothing. If the task behind then had to wait, the node planned that flow for ever. Waiting for the record made case 1000014599 hang. By reading, a store with no room could do the same in 0.4.0.

## Tests that were changed

| test | why, and what it now demands |
| --- | --- |
| `a_task_that_the_record_is_unsure_of_does_not_shut_out_…`, second half | It demanded the guess of N4. The task now neither runs nor is skipped for an hour, is named, and a cancellation frees the next within 30 s. |
| `what_was_acknowledged_by_id_does_not_come_again_after_a_restore` | It kept the position from before the call, which no node can tell from a call never made. It now demands no receipt until the new position is presented, and no repeat after either of two restores. |
| `what_is_acknowledged_while_a_wrong_clock_withholds_it_…`, `the_gaps_of_one_flow_…` | They now present the new position. Their assertions are the same. |
| `a_result_for_a_task_that_ran_is_taken_by_an_old_disk_…`, the end of `a_result_is_taken_only_…` | They demanded the guess. They now demand a refusal, and then the same outcomes on the caller's word. |
| two in `readers::positions`, one in `readers::ahead` | They took `wants_record` for a lost disk, which `has_lost_a_disk` now says. |
| the page of an empty disk in the client's `recorder.rs` | It now says `has_lost_a_disk`, as a node does. |
| the drill's device | It gives its word with each result, since it keeps a list of what it ran. |

## An issuer that is wiped twice and then restored

In one run of the audit's `issuer` 95502, 14 live tasks waited until they were cancelled. The application's position named only the short start between the wipes, so the tasks did not name the start whose tasks had last run.
The link was cut before the devices could ask, and after the restore the issuer could no longer vouch for them. A script with those steps gives the same on 0.4.0: the task waits, and is listed in `blocking_tasks`. Nothing was changed.
