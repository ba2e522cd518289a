# The tests that had been loosened, read a second time

A model that had written none of them listed eleven places where tests of 0.3.0 had been loosened or were off. Another, which had written none of the changes since, read each again, and
tried to narrow what was still excused. The result passes CI's 7,020 seeds. A stricter form was played on 13,000 others, and the result fails none of those that the old checker passed.

| | what was loose | verdict |
| --- | --- | --- |
| T1 | CI's fault search was off. | **Put back, with fixed seeds.** CI plays six ranges, full stores and overloads among them. Fresh seeds stay off, since about one in 10,000 ordinary ones fails. So did 2 of 3,000 with full stores, and 5 of 2,000 with jitter. |
| T2 | The exhaustive check excused `in_doubt` for whatever a disk counted as served, and tried no keys. | **Put back.** Only a reply that was given and lost excuses it, keys are tried, and CI plays two upsets. |
| T3 | `lost_its_page` trusted the node's own mark. | **Narrowed.** The simulator notes the replies itself. It reads the mark only if the node died in a commit with a read waiting. That is the known issue of a crash at hand-over, which has tests of its own. |
| T4 | Any skip was excused after an issuer's lost disk, or 55 s after a device's. | **Put back.** A later task must have run first, and the timer is gone. |
| T5 | Wrong clocks and old losses excused every message. | **Narrowed again.** Only the source's own time off now puts off `overdue`. Even a passing `in_doubt` for what is newer than the loss needs a restart since. Left: any node's time off on a wrong clock within a message's life excuses as much lateness, since a record does not show who carried it. |
| T6 | Nothing was demanded of leftovers after a lost disk, `eventually` cases have no 30 s verdict, and no store was damaged. | **Narrowed again.** Stores must now empty of all that is newer than the loss. If only the source lost its disk, no message of one piece may stay short of its destination. Stores are damaged. Left: `eventually` cases, whose radios, disks or readers are too slow for the 30 s. |
| T7 | The 30 s check was narrower than the brief. | **Narrowed again.** Files and links of 30% loss were already judged, and a second copy is now due over such a link too. Left as they always were: links under 5 s, readings beyond capacity, 120 s for a takeover, and 5 s of slack. The room for notes, which was loosened, stays: no store holds bodies alone. |
| T8 | Heavy found cases played at one timing, and the open cases in no test. | **Put back.** CI plays every mended case at two more timings, and all pass. The open cases play at up to 20. |
| T9 | `slow_links.rs` did not assert that a large task gets its second disk in time. | **Put back, and the product fails.** Both strict forms are tests that are expected to fail. The looser ones stay beside them, to catch a worsening. |
| T10 | Smaller changes. | **Rightly changed,** as far as read: a flood of starts is forgotten where it was refused, and an earlier reader found its higher bound on the store to be the stated limit. A case's 600 s only tell an endless loop. Scripted tests check invariants at each step only on small disks, and the search whatever their size. |
| T11 | CI never played a real full disk, the audit's options or the fuzzers. | **Put back in part.** It plays the full disk, reboots and an upgrade. It does not play long outages, several rounds, one channel or the fuzzers. Release builds still do not assert a deletion proof. |

## Seed 3482 failed in more ways for a while

Its line in `tests/bugs/seeds.txt` was widened to allow undelivered readings. [That cause is mended](bugs/many-starts-keep-the-air-busy.md#doubts-shut-out-later-starts), and the line is again what 0.4.0 had.

## Two changes that no second reader had seen

- **`9ff4740` is stricter.** `put_off` sums a subset of the outages that the old rule did, so every limit is as early or earlier, and counting links of 30% loss only adds paths. It had left those links out of the check on second copies.
  It also took any exit status of 1 for an open bug, though the binary gives that for a case that it cannot read. Both are mended.
- **`a767240` is stricter.** A listed seed is excused only for its listed symptoms. The seed that it dropped must now pass in the search, and its bug has an open case.

## What failed

- Demanding that only a destination keeps leftovers of a source that lost its disk failed 15 seeds of 20,000. In those that were read, a relay had part of a large message whose rest was gone, which is a known limit.
- Excusing late delivery only by nodes that had a contact in time changed no verdict in 7,000 seeds, and was left out.

## Expected failures that had begun to pass

| case | outcome |
| --- | --- |
| `lossy-grid` | Still there. Readings are late on 12 seeds of 24, and 66 of them at worst. A listed workload now plays at up to 20 timings. |
| 850002219 | Still there, at 3 timings of 24. It is kept as `reading-in-doubt-behind-a-slow-backlog.jsonl`. |
| 851000742 | No bug. A reader that takes 3 s for each entry is still at work when the case ends. Given 2,400 s, all of 24 timings fall quiet. |
| 130082867, 130087173 | The hour is gone: at eight more timings each, every report comes. So do those of 2,000 starts over five slow hops of 29% loss. They are still slow: 400 starts take 204 s, where one start's 400 readings take under 90. That has a test in `many_starts.rs`. |

## Known issues that had no test

Each now has one that is expected to fail. Two findings came of writing them.

- A quiet hub with a delay of 1 s stayed under 90% in all of 40 runs with 200 strangers. Only a loaded one passes it, and only as the crowd appears.
- A sensor's heap does not level off. With 20 sensors it is 82 kB in hours 4 to 8, 86 kB after a day and 90 kB after four.

## Tests that could not fail, in 0.4.0

| what was loose | now |
| --- | --- |
| A script of an open bug that crashed or hung was skipped. With `/bin/false` as the binary, ten of ten were. | Either fails the run, and a test plays each script with that binary. A script that says it missed its moment gets three tries. |
| A listed seed or kept case could fail in any way, so one that began to lose data still counted as expected. | Each lists its symptoms, and any other fails the run. A listed scenario may only be late. |
| The late post in `crowds.rs` went from no late message to 20, with nothing as strict in its place. | The strict test is back as an expected failure, beside the looser one. |

`fairness.rs` floods while its source is alone, since a source beside a neighbour now refuses such a burst. Read by another than its author: as strict, since the limits are unchanged and it now asserts that all 2,000 were accepted.

Needless doubt is now counted apart. `sim` and `run` no longer call it a broken promise, but only if the destination had restarted and no final report came first.
It still fails a case of the search and every test that plays one.

A second reader checked these changes:

| change | verdict |
| --- | --- |
| Needless doubt is counted apart. | Looser. Tests that asked for `kept()` or for the exit status of `sim` or `run` let it through: `storms.rs`, `posts.rs`, `simulator.rs`, `checker.rs`, `run.rs` and the listed scenarios. They now refuse it again. |
| Open bugs fail only as listed. | Stricter, except that a listed scenario passed whatever its exit status. It must be 0 again. |
| The flood in `test_console.py` is acknowledged by the screenful. | As strict. All 61 must still be acknowledged after a crash. |
| Its stray node is at 1, 1 and not at 0, 0. | As strict. It is as far off, and 0, 0 has its own test. |
| The TAK tests in `post.rs` match only the end of a uid. | As strict together with `two-fleets-share-tak-uids.py`, which checks the rest. |

`a_sensor_enrolled_later_is_heard_by_a_running_post_once_it_is_announced` waited for its post to count a forgery, which was the false cause. It now waits for the post to list the sensor as unannounced.

## A commit's size

`4de7944d` raised the limit in `the_usual_commit_is_one_write_and_one_sync` from 410 bytes to 435, when it began to write each tombstone twice, and put nothing as strict in its place.
The commit takes 413: 362 for the record, 21 for the mark, and 15 for each copy of the tombstone. `the_usual_commit_adds_under_60_bytes_to_its_record` has the old limit and is expected to fail,
at exactly 413. The other test's limit is now 413. Dropping the second copy would pass, and would let one bad byte bring records back.

## Refusals for want of air

`waited_for_air` in `crates/lab/src/check/limits.rs` excuses a reading that a source with room refused for over 30 s. It came with the refusal, and nothing as strict took the place of the rule that excused none.
One window in which the source's channel was 10% busy was enough, at any time from 10 s before the reading was due. Now that channel must be a quarter busy on average over the whole windows of the last 30 s,
which is the load from which a node takes its own radio for full. As before, 4 KiB of earlier readings must still be undelivered.

It cannot go altogether. An application that offers over a minute of its link at once must either wait over 30 s, or have readings on one disk for over 30 s.

## MQTT consumers acknowledge

The tests are listed in [the design's entry](mqtt-consumers-acknowledge.md).

| test | verdict |
| --- | --- |
| `test_tasks_published_while_the_post_is_away…` | Looser, and it must be. The refused must now be one unbroken run. `test_a_backlog_that_no_earlier_start_was_given…` allows no refusal, and `test_a_task_that_was_on_its_way…` keeps the old demand as an expected failure. |
| `test_a_broker_with_a_size_limit…` | Looser than needed. It again allows no repeat where the broker states its limit, and so never hangs up. |
| the two deleted scripts, and `test_the_post_says_when_the_broker_drops…` | Stricter: their successors have the same faults, and also forbid an early receipt. |
| those in `test_mqtt_rollback.py` that awaited receipts | As strict on loss and order. They allow repeats of what is unacknowledged, which is now the design. |
| `test_what_a_consumer_has_acknowledged…`, `test_a_broker_does_not_hold_the_repeat…` | Stricter. |
| the cancelled task, and the alert whose lifetime is over | As strict: each demands the exact outcome, and no late publication. |
| `test_a_task_that_expired_while_the_post_was_off…` | As strict on what is published. It now needs a cancellation before later tasks go. |
| `test_a_kill_is_noticed_though…` (two) | As strict, though repeats now pass them with no need to notice anything. |

## Revocations, old sources and disks, checked by a second reader

| test or rule | verdict |
| --- | --- |
| `a_burnt_sources_reading_outlives_the_revocation_of_its_own_key` and `…_of_its_posts_key` | They ask for the quarantine in place of the inbox, which the proof rules out. Otherwise stricter: every byte, three hops and a restart. |
| `a_post_that_has_lost_its_disk_learns_from_small_nodes…` | As strict, and it adds an outright revocation. It publishes the list, as `publish` does. |
| `another_message_under_a_key_of_0_2_0…that_was_delivered` | Stricter: the command must fail and name the first id. |
| `an_old_disk_at_the_source_still_reports_what_was_open` | Stricter: it demands both a marked and an unmarked warning. |
| `Harness::outcomes` | It was looser. It took the mark off, so a needless mark passed where a withheld warning had failed. It now keeps the mark, and just three tests expect one. |
| The exhaustive invariants | They were looser in the same way. A mark is now false unless the source was wiped. |
| The applications of `sim` and of the audit ignore a marked warning after a final report. | That follows the manual, and an unmarked one still fails. The outside judge uses only the first `overdue`, to see that it is neither early nor missing. **Still looser in one way:** the record has no marks, so a needless mark passes there, and an ignored warning is not checked for being early. |
| `a_listed_card_is_given_up_only_by_removing_its_line…` | As strict: `lost` alone no longer excuses a listed card, and the next card is waited for under either name. |
| `a_gateway_waits_for_a_spool_that_was_moved_to_a_card` | As strict. Only its setup changed, to move hidden files too. |
| A commit's size in `space.rs` | Stricter: 413 bytes in place of 434, with the old limit kept as an expected failure. |

## Clocks and bookings

A second reader checked these changes:

| change | verdict |
| --- | --- |
| Only a clock with a battery excuses a late task. | Stricter. The search gives every node a battery, so only scripted cases meet the rule. |
| A retry whose source has lost the start that booked it may be in doubt, and late, at a destination that has ever lost a disk. Cases 860002531 and 73045866 pass by that. | Looser, and it must be, since nothing dates such a retry now. It needs both losses, and excuses no false report or second delivery. A test demands that very outcome, and delivery after eight restarts. |
| The tests of a booking on a clock that was ahead, of a replay that looks new, and case 72334625 no longer expect to fail. | Stricter. |
| `test_post_clock.py` replaces `time-off-is-lost-after-a-clock-was-ahead.py`. | As strict. The bounds are the same, and the script's time off was only a clock that was set. |
| The upgrade tests, the MQTT tests of reboots and `run` set `battery_clock = true`. | As strict. Their clocks do run on. No real-process test of tasks has a board with none. |
| The scripted rogue reads pieces only after a run's header. The unpacked backup is tried with 200 backlogs, not 10. | As strict, and stricter. |
| `readings_seldom_miss_their_second_disk…` was not changed, and fails. | It allows 7 misses in seeds 0 to 99. Release 0.4.0 has 5 there and 95 in 1,000. With dates there are 9 and 86. So 0.4.0 did not meet that rate either. It passes since [offers are skipped](bugs/second-copy-late-on-a-slow-link.md#offers-cost-more-than-the-readings). |

## What was served, across a restore

[Its journal](served-across-a-restore.md) lists these.

| test | verdict |
| --- | --- |
| `a_task_that_the_record_is_unsure_of_does_not_shut_out_…` | As strict. It still forbids the run, and adds that the task is named and that a cancellation frees the next. |
| `what_was_acknowledged_by_id_does_not_come_again_after_a_restore` | It was expected to fail. It now presents the later position, which is the new rule, and also forbids a receipt before that. |
| `what_is_acknowledged_while_a_wrong_clock_withholds_it_…`, `the_gaps_of_one_flow_…` | As strict: one more step, and the same assertions. |
| the two tests of results | Stricter: a refusal first, and then the same outcomes. |
| the three that took `wants_record` for a lost disk, and the page in `recorder.rs` | As strict. `has_lost_a_disk` has the condition that `wants_record` had before a record was presented. |
| the drill's device | Its word is true, and its checks are the same. The drill no longer tries a result without it, which `final_reports::` does. |

## The gateway's spool as a cache

A second reader checked the table in `gateway-spool-is-a-cache.md`.

| change | verdict |
| --- | --- |
| The tests of renewal, and of files that are completed after 30 days | They demand less, since an export now ends with its message. They also forbid an acknowledgement before the peer has it, so no loss passes. `upgrade.rs` keeps the old demand, and now opens 0.4.0's spool too. |
| `a_large_export_goes_on_after_a_restart…`, the tests of turns, of adoption, of keys and of pauses | As strict or stricter. |
| Failed results became `disclaims` | As strict within one start. The cases with a power cut went, since the node now answers for them; two tests of restored spools on real nodes check that. What waited through a restart ends `in_doubt`, which says less. |
| `a_booked_task_fails_if_its_node_never_had_it`, deleted | Looser: such a task ends `in_doubt`, and no longer as failed. The `Overdue` case of `only_the_mesh_can_say…` checks that it is called neither delivered nor expired. |
| Marked alerts | Stricter: they cross as alerts to a post too. |
| `no_status_report_is_lost_on_a_full_disk` | As strict on the count. It no longer demands that bundles leave while their reports have no room. |
| The new lifetimes | As strict. `assert_has_a_day` allows up to 31 days, but `a_spool_that_has_forgotten_an_export…` checks the exact time left. |
| The command's tests, `test_suspend.py` and the scripts that waited for `delivered` | As strict or stricter. `a_gateway_that_waits_with_a_file…` had become wrong and could hang; it now compares the whole file. |
| `gateway-under-faults.py` waits past `in_doubt` | Looser: it let a lasting message be in doubt for a while though no disk was lost, and it never saw a final report that was taken back. It now refuses both. |

## Second copies and the window for readings

A second reader checked these changes:

| change | verdict |
| --- | --- |
| `a_source_with_no_route_takes_all_again…` | It was looser, since its 80 s began only when the burst had been accepted, however long that took. They now begin with the burst. |
| `a_source_that_floods_a_looped_mesh…` | As strict. At least 3,000 are still left, and the limits are the same. |
| `a_destination_leaves_a_small_neighbour…` | As strict, and it now tries the room. It does not restart the neighbour, which makes the spares owed, up to 42%. |
| `expiries_that_have_never_been_read…` | As strict with its companion, which demands all 20,000 with the setting. Neither saw that the sensor stayed stopped after the heal, and a third test now does. |
| `nor_do_those_for_five_burnt_devices_or_for_twenty` | Stricter for the task. The receipt was held only to the case with no burnt device, which is now held to four flights in all. |
| `waited_for_air` | Stricter: a quarter of the air on average, where a tenth of one window would do. |
| `flood` in `fairness.rs` | The window had cut it to about a twentieth, unseen. The second reader [restored it](window-for-readings.md#tests-that-changed), so that change is for a third to check. |

## Tests that their checkers changed

A third reader checked these:

| change | verdict |
| --- | --- |
| `a_gateway_that_waits_with_a_file…` | Stricter: it compares every byte, where it looked for the last seven. |
| The two tests that keep their sessions open | As strict. They assert the same, and only their peer no longer drops its own acknowledgements. |
| `an_exported_task_keeps_its_own_lifetime` | It was looser, since it checked only the time left by the age. It now demands exactly that time by the date too. |
| `an_exported_task_has_the_nodes_age…` | As strict: the same 306 s, taken from the lifetime. |
| `gateway-under-faults.py`, and the upgrade test of spools | Stricter: they only add checks and a release. |
| The three tests that expect `may_be_outdated` | Stricter: they demand the mark, which used to be taken off. Each source has a lost or an old disk. |
| `audit/owner.py` | Stricter: it excuses nothing in `reports` now. A needless mark still passes there. |
| `a_sensor_enrolled_later_…` | As strict. It now also demands that the right node is named, and that nothing is in the inbox before the announcement. |
| The MQTT acknowledgements with `end` | The case of an offset that was never published went, since the bridge now takes the consumer's word. A missing, excessive and short `end` replace it. Nothing checked that a published `end` is true, which a test now does. |
| `flood` in `fairness.rs` | Stricter: all 2,000 must be accepted, and the limits are the same. It no longer covers a flood that begins beside the relay. |
| `a_source_with_no_route_takes_all_again…` | As strict as in 0.4.0: 80 s from the start of the burst. |
| `nor_do_those_for_five_burnt_devices_or_for_twenty` | Stricter for the task, with one flight in place of three. Looser for the receipt, with four in all in place of three. The old test never passed, and a limit of three fails even with no burnt device. |
| `a_sensor_that_never_reads_its_reports…`, `a_source_on_idle_air…` | They are new, and replace nothing. The second tries 40 timings, and one of its cases [still fails at 9 of 300](window-for-readings.md). |
| `live_paths.rs` | It is unchanged since 0.4.0. The node was mended instead. |

## Exports' ids, the quarantine's versions and the alerts' numbers

| test | verdict |
| --- | --- |
| `a_reading_is_the_same_bundle…`, `two_undated_readings…`, `a_task_is_the_same_bundle…`, `a_task_that_is_cancelled_while_it_waits…` | Stricter: expected failures and an exception are gone. |
| `a_message_expands_to_the_same_bundle…`, `a_peer_cannot_pass_its_bundle_off…` | As strict: the same time left, exactly. |
| `an_export_is_dated_and_keeps_its_identity…` | As strict on the identity. The date has a second of play, which holds bits of the id. |
| `a_wrong_date_at_the_gateway…` | Stricter on early expiry, which is its subject. It no longer bounds how long the peer may keep the reading. |
| `an_export_is_aged_only_by_a_clock…` | As strict, in the same seven cases. |
| The quarantine's tests | Stricter: three expected failures pass. The refusal of a bare id moved from the command line's test to Python's. |
| The alerts' tests | As strict, and a wrong number must now be refused. The console's test no longer shows that a replaced post counts again, which a unit test does. |

## Packing and encryption

| test or tuning | verdict |
| --- | --- |
| No packing in `Harness::new` and `Harness::of` | Looser, and now partly mended. `new` packs again, and tests that fill, spoil or time their bodies use `unpacked`. Custom workloads, and the lab's tests outside `promises`, still do not pack. With packing on everywhere, 43 of 675 promise tests failed. Two are expected failures that passed, and the rest failed on sizes that they set up. |
| `Mesh::with_caps`, the outbox's unit tests, `repeating_an_order…`, the console's filling post | As strict: they fill the same stores. None has pieces of mixed sizes, which hid a bug in the quarantine. |
| `test_quarantine.py`, `gateway-under-faults.py` | As strict, with the same lengths. `test_packed_bodies.py` now has packed bodies in the quarantine. |
| `damage-holds-unhit…` | As strict: 1,900 hex digits pack to about the old 1,000 bytes, and it still demands heavy damage. |
| `a_folder_that_is_adopted…` | As strict: the alert lies in the same store. |
| `with_spares_in_doubt` | As strict: 90 must be held and fewer mirrored, as before. A small store really does hold fewer tasks now. |
| `spoil_bytes` | As strict: it spoils the same piece at the same offset. |
| The rogues of `ages.rs`, `black_holes.rs` and `forgery.rs` | As strict. Replays keep their coding, so they stay genuine. |
| The three margins in refusing readings | Each has a cause, and no test changed. Two were measured on 60 and 300 timings. The pair for a starved source was shown only on its test's timings, but it can only refuse more. Trusting the set rate for six pairs can accept more. |
| `LEAST_RUN_BYTES` | Tuned to readings of 300 bytes, as the old value was. It affects only speed. |
| The last piece that may overrun a share | Sound: a full share takes nothing, and the store's own limits still apply. |
| Note 134, a shelved pattern | Sound: the store keeps its two copies apart, and a clash of names is caught by comparing the parts. |
| Note 135, an upgraded node | Sound: losing it only makes a source send plain pieces until its next receipt. |

## Cheaper hops and modem seeds

| test | verdict |
| --- | --- |
| `a_node_that_sends_little…` | As strict: the same deadlines. Health may now come in a reading, and no air may go to checkups. |
| The exhaustive checker | As strict: it calls the two halves of `pull`, and peers get the shorthand. |
| The `next_hop` tests that run only on modems | Sound: the rule is only for modems. The one for a lost next hop sends a second reading, which hid how long an idle source takes. That now has its own tests. |
| `a_next_hop_whose_way_is_full…` | Looser: it came to allow an hour to miss the source. It now allows 300 s, and a test on LoRa that allows 150 s in all is expected to fail. |
| `second-copy-late-under-a-duty-cycle` | Stricter: the old case, byte for byte, must now pass. The open one adds a task and slower calls. |
| Seeds 5000020525, 5000101592, 5000102142, 5000000311, 5000000488 and 850200044 | Sound: each still fails, and only in the ways that its line names. |
| Seed 5000000456 | It passes now, and no fix for it is known. Its line stays, but no longer shows its bug. |
| `a_retry_under_a_booking_arrives_once…` | As strict: it still waits for all of the application's messages, and counts each arrival. Only control messages may stay owed. |
| The airtime snapshots | As strict, since only figures changed. Three rises went unremarked: mirrors of readings on islands by 16%, the crowd's receipts for readings by 21%, and its link by 5%, which has since fallen by 10%. |

## Groups

| test | verdict |
| --- | --- |
| `an_order_that_a_full_store_refuses_goes_to_nobody_until_it_is_repeated` | As strict, for the new rule: it counts the accepted tasks exactly, before and after the restart. It no longer repeats an order of which only some members were refused, which `test_a_repeat_goes_only_to_the_member_that_was_refused` now does. |
| The audit's `at_most_once` and `batch_order` | As strict: a delivery is counted for each node, and one at a wrong node is a finding of its own. Each stream of groups has its own order. |

## One page a commit, and the shared picture

| test | verdict |
| --- | --- |
| `two_bad_pages_in_a_row_cause_no_doubt`, and the caps of the store's model | Stricter: both keep their old cases and add more. |
| Seeds 3000710847 and 3002001017, which now pass by chance | Looser in one way. Seed 3000900064 shows the first one's needless doubt, but no seed now shows its message that is neither delivered nor reported after damage. |
| `test_health.py` | As strict: it matches the whole new wording. |
| The seeds from 9,000,000,000 skip `check_outcomes` | Other ranges are unchanged. This one let an alert pass that no post ever showed, and now demands each that no fault excuses. It still does not demand that readings and tasks arrive. |
| The tests of `picture/rules.rs` | Their readings now have ids, in order of time. What they expect is unchanged. |

## Any post

| test | verdict |
| --- | --- |
| `skipped` and lateness are judged at each post | As strict: `expired` is still held against a delivery anywhere. |
| Any post's lost disk excuses a doubt | Sound, since that post must answer too. It also excuses the delivery itself, which is the manual's limit for a wiped post. |
| The 60 s begin again when a post or its application stops | Looser than the promise: one post that was unread excused a message for as long as that lasted. It now excuses 90 s, and seeds from 8,500,000,000 keep applications down for minutes. |
| `expired` is not due if a post has burnt | Sound: it cannot be known, and `overdue` is still due. |
| One source's readings for any post are one flow | Sound: they are one flow in the node. |

## The modem link

| test | verdict |
| --- | --- |
| Three recoveries in `lora.rs` became a plain test | Stricter: the limits and seeds are the same, and the fourth no longer hides them. |
| `readings_for_any_post_take_no_more_air_than_those_for_its_number` | Looser: 903b049b deleted it and did not say so. It is back unchanged, and passes. |
| Three open cases moved to `found.rs` | Stricter: the scripts are the same, and must pass at 20 timings. |
| Seeds 5000020525, 5000020270, 5000101592, 5000300194 and 5000102142 left `seeds.txt` | Stricter: each passes, and is a case in `found.rs`. |
| Seed 5000000456 left it | Looser: it passed by chance, and fails at 22 timings of 60. It is an open case again. |
| Seeds 5000000488 and 5000020205 left it | Sound: each passes at 60 timings. CI's range has the first, and `found.rs` now has the second. |
| The link's fuzzer numbers its nodes from 1 | As strict: it still demands that over 1,000 records arrive. |
| `what_a_driver_adds_to_short_frames_is_paid_for` sends one record at a time | As strict: its range is the same, and padding that went unpaid would give a share of 1. |

## Groups' files

| test | verdict |
| --- | --- |
| A stub is owed, or `held`, only if every part of its object is on some disk | As strict: pieces were also joined across disks, and parts in memory do not count. It does not ask for a charter, so a file that is stored but cannot move shows only as undelivered. |

## Slow and contested IP radios

| test | verdict |
| --- | --- |
| `nor_at_any_timing_when_five_sources_share_the_channel` | Stricter: it must now pass, with the same 200 timings and limit. CI plays them all in parallel, and `cargo test` plays the first six. |
| `the_first_large_task_crosses_a_link_that_could_just_carry_it` | Stricter: it must now pass, and is otherwise unchanged. |
| `every_message_has_arrived_by_the_end_of_copy_pressure` | Stricter: it keeps its demand, and adds that nothing fails but under 2,000 late readings. |
| Seed 860000279 | As strict: its case must pass at 20 timings. It still fails at one timing in 100, which no test shows. |
| Seed 873008952 | As strict: it passes by its timing, and its shrunk case is expected to fail with the same symptoms. |
| The sharing checker's `an alert is never shown` | Stricter: it only adds a demand. A fault of any kind, at any time, at the source or the post excuses an alert. |
| The ids in the tests of `picture/rules.rs` | As strict: they expect the same alerts, and `tests/picture.rs` covers a gap in the ids. |

## The packed bodies' line waits for its first receipts

`test_the_quarantine_keeps_them_through_a_restart[False]` failed in 2 runs of 200. Its fixture ended once the post owed nothing, which can be before the post has synced the receipts of the first tasks.
The test then kills all three nodes and wipes the sensor, whose application keeps no record. Nobody then knows whether those tasks ran, so later ones wait, as the guarantees say. The fixture now waits for the post's reports too.

## A slow crowd keeps its promise

`a_post_that_comes_late_to_a_slow_crowd_has_its_backlog_within_the_promise` now passes on its 16 seeds, and is a plain test. The test beside it, which allowed two of the same seeds to be late, could no longer fail alone and is gone.

A second reader accepted both of these changes. No test yet kills a post before it syncs a receipt and then wipes the device, so that coverage is gone from the first.
The same reader found the replacement of `a_next_hop_on_lora_whose_way_is_full_…` **looser for backlogs**: it allows 301 readings 470 s, where their airtime would justify 310. It now allows 310.

## The Python helpers and the new demo

| test | a second reader's verdict |
| --- | --- |
| `test_a_result_that_is_refused_for_now_holds_up_none_for_another_issuer` | As strict: it calls the same function in its new place. |
| `test_the_runner_starts_a_task_without_waiting_for_a_node_that_has_gone` | As strict: the acknowledgement still waits for the task's first act, which is now a function and not a process. |
| `test_the_sensor_keeps_every_alert_that_it_raised_while_its_node_was_away` | As strict: it has the same demand, and one stub less. |
| `the_view_shows_the_order_the_jamming_and_the_fire_and_fits_the_terminal` | Stricter: the line with a wait and hops is now demanded of a reading, beside the order, the fire, and a reading that two posts get. Nothing now demands that line of a task outside a group. |
| `a_saved_workload_loads_unchanged` | As strict in its demand. Its input is the new demo, which gains samples, a group and `any_post`, and has no file, truck or power loss. |
| `every_shipped_scenario_compiles` | As strict: it leaves out only the file of readings, by name. |
| The demo's own targets | Not comparable, since the radios are twenty times slower. Readings: 95% of the meadow's in 60 s, where it was 99% of the camp's in 10 s. Tasks: all in 30 s, where it was 95% in 60 s. |

## The store's turns and the last known losses

| test | a second reader's verdict |
| --- | --- |
| `between_commits_nothing_is_unsynced_but_a_commit_that_the_note_has` | As strict in what it promises: it allows unsynced writes only if the note has them, and then demands the same records. |
| The histories in `copies.rs` | Sound: a note that was synced cannot be undone. They never tear a note, so `redo.rs` now does. Two expected failures became plain tests. |
| `damage.rs`, `wear.rs` and `only_posts_are_heard_and_no_bytes_upset_one` | As strict: only a call's arguments changed. |
| `a_supplier_that_sends_nothing_is_passed_by`, `a_revoked_issuers_file_is_in_the_quarantine` | Stricter: they were expected to fail. |
| `a_revoked_issuers_file_is_not_served_and_is_freed` | As strict: a whole file is now rightly freed only once it is dropped, and is read back first. |
| `test_a_folder_and_a_disk_that_are_restored_together_do_not_send_the_task_again` | As strict about running once. The task is sent again and skipped, so its name promises more than it checks. |
| `test_an_alert_ages_at_every_post_when_its_own_learns_how_long_it_was_off` | The same demand, and still expected to fail. |
| Seeds 7500002410 and 5000000311 | Stricter. The first one's script was missing, and has been added. |

## The audit takes an application's word on a restored disk

A second reader's verdict on 6dbec5cd: **looser, and rightly so.** A message that was served may now be reported `expired` only if its destination then lost a disk, and the application settled it or presented its record before the report.
The application had dropped that entry unread, so the report is true, and the old rule was wrong. The excuse does not ask whether the application said `had` or `lacks`, but a message that it had still fails as "delivered, and reported expired", which has no excuse.

## Announcements, rotations and `awaiting_key`

| test | a second reader's verdict |
| --- | --- |
| `an_invalid_piece_does_not_make_invalid_those_of_its_run_that_lack_room` | As strict: it demands the same two refusals. Its destination is now a truck, since a post no longer calls a tag false. |
| `any_full_store_drains_and_takes_messages_again` | As strict in its demand: each node must take 50 readings that cannot leave. They are now for a known node that is cut off, so no node has a neighbour meanwhile. |
| The two tests of cards in `procedures.rs` | As strict: only the node that they send to is now enrolled. |
| `test_a_post_that_lacks_the_new_joint_key_cannot_read_what_is_sent_after_a_rotation` | It had become looser: it waited for any piece, and not for a refusal. It now waits until the source shows that its seals were refused, and so is as strict as before. It also demands that nothing is counted as forged. |
| `a_wiped_sensor_puts_off_a_retry_until_it_has_its_destinations_key_again` | It had become looser, and took any temporary refusal. It now demands `awaiting_key`. |
| The search's check of recovery | Looser, and rightly so: a cancelled message need not arrive. Cancellations are drawn in the storm, so none can excuse a message that was already late. |
| The search's check that a source with room accepts | As strict wherever keys do not change. In the new cases it begins only after the heal, and is in effect off unless the case demands recovery. |
| The lab's sender | As strict: it retries what it used to give up, so more messages are judged. |

## The clients of 0.6.0

| test | a second reader's verdict |
| --- | --- |
| `test_a_task_that_comes_after_a_wait_longer_than_its_lifetime_…` | As strict, but narrower: it now presents a record, so it no longer covers a reader that keeps none. |
| `test_what_the_application_took_just_before_a_crash_still_shows` | Stricter: it reads past the empty page, and now demands that the task came. |
| `deliver_all`, in `crates/cli/tests/node/upgrade.rs` | As strict: earlier releases must still leave nothing, and 0.5.0 exactly its two exports. |

## The MQTT bridge and the gateway of 0.6.0

| test | a second reader's verdict |
| --- | --- |
| `a_task_is_disclaimed_only_if_its_peer_has_refused_every_transfer_as_unacceptable` | As strict, with three more rows. One row now demands doubt in place of `expired`, and rightly so: a peer may keep what it has refused for now. |
| `a_task_that_asks_keeps_its_key_as_long_as_it_lives_and_keeps_no_other` | It asserts the same, but of a narrower promise: the sender must now ask. A new test demands that any other key ends after its hour. |
| `test_an_acceptance_waits_for_the_subscription_that_a_kill_has_taken` | Stricter: the old case is unchanged, and a second is added. |
| `test_tasks_published_while_the_post_is_away_run_once_in_order_…` | It had become looser, and allowed an empty page. It is again as it was in 0.5.0. |

## The choice among radios

A second reader's verdicts. Only the tests in the first row are older than these changes.

| test | verdict |
| --- | --- |
| The beacons' tests in `discovery.rs` and `audience.rs` | As strict: they only gained the field `sent`. |
| `a_faint_radio_makes_nothing_late_beside_a_sound_one` | Stricter: it plays four pairs of radios where it played one. |
| The modem that drops long frames, in `outside.rs` | Stricter about its rate and its meeting. **Looser** about recovery: long frames have 610 s to return, where they had 110 s. No promise names that time. |
| `a_message_that_waits_unread_costs_a_metered_link_little` | **Looser:** its limit rose from 160,000 to 200,000 bytes a day. That is all of the least allowance, so it no longer guards the fifth that is kept for alerts. |

## Waiting tasks in the node

| test | a second reader's verdict |
| --- | --- |
| The two tests of a restored folder in `test_held_tasks.py`, and `test_a_task_waits_for_its_file_through_a_crash_and_holds_up_no_other` | As strict in the end. They demand `overdue` first, and still `expired` once the member has answered. That the answer is needed is a change of behaviour, which the changelog names. |
| `test_repeating_a_files_order_sends_what_went_with_the_disk_unless_it_is_cancelled` | Stricter: `overdue` in place of `unknown` shows that the node took the cancellation. |
| The two changed tests in `picture/groups.rs` | As strict. The task that has lost its order now goes through a save and a load, as it does after real damage. |
| The drills' checker | As strict for orders with no file, since each new excuse needs a file. For waiting tasks it has two gaps. Their order among themselves is not checked. And any repeat at a post that ever loses a disk excuses a run after `expired`, even if the post still had the order. |
| `spread/src/tests.rs` | As strict: it only fills in a new field. |
| `install` in `test_held_tasks.py` | Changed by this reader, so not read twice. It now waits for the task's report before the post is killed. An order shows a receipt before that is synced. With writes slowed by 30 ms, a kill just then and a lost folder gave `accepted` 24 times of 24, and never after the report. Each became `delivered` again, and ran once. No assertion changed. |

## Two syncs a commit, and retries after damage

| test | a second reader's verdict |
| --- | --- |
| `between_commits_nothing_is_unsynced`, `a_power_cut_and_a_bad_page_together_hide_no_commit`, `a_torn_note_loses_no_commit_and_is_not_taken_for_damage` | Stricter: each has lost its excuse for the last commit. |
| `a_commit_that_release_0_5_0_left_only_in_the_note_is_found` | As strict, on stored files. |
| `a_running_store_loses_no_message_that_a_start_would_find_in_the_note` | Removed with its mechanism. The note no longer holds a copy of every second commit, so it cannot mend one. |
| `the_usual_commit_is_one_write_and_a_sync_each_of_the_log_and_the_note`, `a_relay_on_a_trunk_syncs_and_signals_many_patient_readings_at_once`, `a_node_with_nothing_to_store_writes_the_time_down_ever_more_seldom` | As strict about commits, and looser about the disk: they allow twice the syncs, which is the fix's cost. |
| `a_device_that_has_gone_back_to_an_old_release_is_sent_its_waiting_tasks_plain` | Wider, with three distances and two refusals. Looser in one step: the test itself supplies the answer to the source's question. `tasks-never-reach-a-device-that-went-back.py` plays a real device. |
| The excuse in `explore/lone_source.rs` | Looser than "an accepted retry arrives". It needs two bad pages, a later task and the report `expired`, but does not check that the outline was lost. |

## The budget on modems, and duty cycles

| test | a second reader's verdict |
| --- | --- |
| `lora::and_soon_after_the_post_is_back` | Stricter: it was expected to fail, and must now pass within the same limit. |
| `sensors_on_modems_learn_their_island_…` | As strict, but of a narrower rule: sensors now learn their island only after a carrier has come, and it demands both halves of that. |
| `test_meshes.py` | **Looser** than when it was added. Seed 135 may now also lack a receipt. Seed 1130 of `carried.py` was dropped with no reason given, though it passes, with 853 kB of its 1,200. |
| seed 10023100162, widened | **Looser, and it covers a regression.** It fails at 61 timings of 120, against 12 under 0.5.0, and none with a build from just before 493fac93. We suspect the slower earnings at 1%, and did not trace it. |
| seed 5000000077, added | **A regression:** 26 timings of 120 fail, against 9. Its own timing passed with the build that we tried, so the entry may show nothing. |
| seed 5000000311, widened | Fair: both releases fail at all of 40 timings, and 0.5.0 does so in the added ways too. |
| seed 10000000196, added | An old bug: 3 timings of 120 fail, against 2. |
| seed 950000319, added | An old bug: 26 timings of 40 fail in both releases. |

## The audit's new finding, and the tests of upgrades and waiting tasks

A model that had written none of these read them.

| change | verdict |
| --- | --- |
| The audit names a task that is given up behind a later retry | The audit is as strict. The expected failure on modems is looser by that one bug, which 0.5.0 has too. The reader saw that the name did not require the task to end after the retry, and it now does. |
| `install()` in `test_held_tasks.py` waits for the report | No assertion changed. The tests no longer kill the post before a receipt is synced, when `delivered` can briefly go back to `accepted`. |
| The cases for 0.5.0 in both tests of upgrades | Older releases are checked as before. The gateway's case shows only that the spool opens, but on real processes each export left once. |

## Stalled and added posts

The fixes altered no earlier test. A model that had not written them then undid two, and changed their new tests. Nobody else has read those changes yet.

| change | reason |
| --- | --- |
| Three tests of an added post's wait are gone, and the one of a false `expired` is expected to fail. | The wait [hid alerts](bugs/added-post-hides-a-carried-alert.md). |
| The test of a dead application's file wants the body kept, where it wanted it gone. It wants the receipt within the same 120 s. | [A slow application needs the body](bugs/slow-application-loses-a-file-of-its-page.md). |

## Bad pages, restored folders, doubts and rotations

A model that had written none of these read them.

| change | verdict |
| --- | --- |
| Three lists of reports in `overdue.rs` and `holdups.rs` | As strict: each is still compared whole, and now ends with the repeated `in_doubt`. |
| `what_two_bad_pages_take_is_reported`, `every_retry_after_damage_arrives` | Stricter: they were expected to fail. The first now has files of the real length, so the damage is not cut short. |
| `assert_no_doubt_after_bad_pages`, and `assert_after_bad_pages` in `copies.rs` | Stricter: the old cases of one page are unchanged. The store's cases of two pages use only the cap of 4 MB. |
| `nor_if_the_application_keeps_no_record` | Narrower under that name, since the simulator tells the node of the copy. Its old case stays, as an expected failure, and a script tries the detection itself. |
| The fixture `control-150` became `control-7` | As strict: store 5 has not been released. |

## The MQTT fence, a gateway's placeholders, and tasks that pass a file

A model that had written none of these read them.

| change | verdict |
| --- | --- |
| `test_tasks_and_orders_that_have_come_wait_for_no_answer_from_the_broker`, replaced | **Looser.** Its successor allows any wait for the broker, and that wait [stalled a large backlog](bugs/large-mqtt-backlog-stalls-the-bridge.md), which now has a test. |
| `test_an_acceptance_comes_though_the_broker_is_killed…` cuts later | It asserts the same, and the reply still never passes. On some runs the cut can follow the acceptance, so it hits the narrowest case less surely. |
| `a_refused_task_that_is_not_offered_again…` | It bounds the wait on both sides and adds a restart. But the wait is now the task's lifetime, not two minutes, so later tasks can expire behind it. |
| `test_a_file_that_does_not_fit_leaves_the_disk_free…` | Fair. The draft returns at each try, so the test must wait for an empty folder. |
| `test_a_task_passes_a_file_that_does_not_fit`, replaced | Stricter. It drops repeated results, so it would miss a second run of the last task. Real processes showed none. |
| `drain()` in `test_outbox_disks.py`, the test of cut downloads, and two expected failures that now must pass | As strict, or stricter. |

## The console's presses, groups, spells and the audit's verdicts

A model that had written none of these read them.

| change | verdict |
| --- | --- |
| `press_when_live` in the console's tests | As strict. It tries again only until one press lands, so a press that the page ignores still fails. It taps where several tests used the mouse. |
| `test_groups.py` names its group `crew 3-4` | **Looser by one case.** It no longer shows that an existing group named `3-4` comes before the range, since that name is now refused. On real processes, such a group from 0.5.0 still came first after the upgrade. |
| `test_an_old_folder_beside_a_new_disk_asks_the_members_who_has_had_the_task` | Stricter, since it demands each member's final state. But it forgot an `install` that it had seen at an earlier try. It now keeps all that was handed over. |
| `the_later_edit_and_reading_stand_…` in `picture.rs` | As strict. It still demands the exact groups, now with the kept copy. |
| `picture/rules/tests.rs` | As strict. The model of fires follows the new gap of 90 minutes, and one more unreadable reading must be counted. |
| `UNFINISHED` in `audit/verdict.py`, with `test_open_bugs.py` | As strict. It splits what was `LATE`, and takes nothing from `BROKEN`. The expected failure excuses the same findings as before. |

## Faint links, overloads and the fallback to a metered radio

A model that had written none of these read them.

| change | verdict |
| --- | --- |
| `test_metered.py` is no longer expected to fail | Stricter, with the same limit. |
| Seeds 135, 30168 and 30195 of `test_meshes.py` count as mended | Stricter: each must now be sound, within a limit on bytes. Seed 41497 is a new expected failure, which the reader did not play under 0.5.0. |
| Seeds 2000007014 and 2000007015 leave `seeds.txt` | They are no longer excused. |
| The fleets of `radios.rs` take a duty cycle, and the node tests' mesh a longest datagram | As strict: the defaults leave the earlier tests as they were. |

## Guards, loads and recalls

A model that had written none of these read them.

| change | verdict |
| --- | --- |
| The spreader's tests pass over talk of keeping | They are as strict, since no assertion changed. Only the node's tests cover that talk. |
| The fixture of note 212 is written anew | It is as strict. The fixture is of store 5, which is not released. |
| Seed 11000700902 | Only its comment moved. |

## Two undone fixes, and the list of seeds

The second reader was the tester of the last fixes, a model.

| change | verdict |
| --- | --- |
| da0e8f09 and da5a7e78 each make one test an expected failure. | Both bugs are listed. The tests that they remove covered only what was undone. |
| 7525f0cd reverses the test of a large body. | That is deliberate: the body stays until it is acknowledged. |
| Seed 7500000275 joins `seeds.txt`. | **Looser.** It excuses a regression: a relay keeps a delivered file at 12 timings of 100, against 1 in 0.5.0. The known issues describe it. |

## The search's second disks, tariffs and long periods

The second reader was a model that had written none of these.

| change | verdict |
| --- | --- |
| `check/custody.rs` demands the second disk of every message, in one range. | It is stricter. No excuse was added to the check of losses. |
| A message that reached no post, or has no outcome or receipt, is wrong and not late. | It is stricter: `--allow-delays` no longer passes it. |
| `Case::prolong` | For groups' files it is the same code, moved. |
| Seeds from 10,400,000,000 have periods of 40 to 60 s, and 20 more periods to settle in. Those from 10,900,000,000 have a tariff. | They are new ranges, and change no earlier seed. The long periods are still never drawn with a lost disk, and are not judged for the 30 s. |

## Keys that are learnt from their owners

The second reader was the tester of those fixes, a model.

| change | verdict |
| --- | --- |
| Two tests of an unannounced sensor keep only the case behind a relay. | They are as strict there. Beside the post the promise has changed, and a new test asserts delivery. |
| Two tests expect `awaiting_key` for an unannounced post's number. | They are stricter about plain text. An alert now covers what is accepted before the announcement. |
| `a_loss_that_cannot_be_proved_…` enrols its post, and `procedures.rs` lists `devices`. | Both are as strict. |
| The node tests' mesh gives every node a list of devices. | No assertion changed, but only one test now has a sensor without the list. |
| `a_node_that_is_enrolled_after_a_rotation_…` takes a new disk. | **Looser.** Its old form showed [a regression](bugs/spare-seals-for-a-revoked-key.md). Both forms now run. |

## The gateway's ages and reboots

The second reader was the tester of the gateway's fixes, a model.

| change | verdict |
| --- | --- |
| d2938d61 renames a call in `tasks.rs`. | It is as strict. |
| f00037fb replaces the expected failure in `keeping.rs` with `reboots.rs`. | **Looser.** The new tests are told the time off. The old case, in which no node can tell, still fails and had no test. It is put back. |
| 8dea714a sends the file before `full-inbox-holds-up-a-large-export.py` stops the gateway. | It is as strict. The sizes and limits are the same, the bug shows, and the control passes. |

## Saturation and second radios

The second reader was the tester of the links' fixes, a model.

| change | verdict |
| --- | --- |
| `and_soon_after_the_post_is_back` in `lora.rs` becomes 16 timings, of which most must pass. | **Looser** on the wait: 7 may miss it by any amount, and 4 did. The old test passed by chance, and the bug is listed. It is stricter on delivery and quiet, which all 16 must keep. |
| `OPEN` in `test_meshes.py` allows 15 missing messages. | No earlier seed gains by it. For the new seed 72239 it is generous, since 6 were missing. |
| Seed 41497 is expected to miss "100% in 300". | It is as strict. All must still arrive, and nothing else may break. |
| Seeds 391, 7500000275 and 10400001238 leave the open lists. | It is stricter for the first two, which are plain tests now. No test plays the third any longer. |
| Seed 10900001066 may show two more symptoms. | **Looser.** Its author saw both at other timings of the earlier build. That was not checked again. |
| Seed 10500100534 may show three more. | **Looser.** It excuses a rise that is not traced: tasks still wait at 7 timings of 52 against 1, and a doubt stays at 3 against 1. |
| The test of a backlog on modems in `sleep.rs` expects another panic. | It is stricter: the backlog must now arrive in the end. |

**Put back since.** `lora.rs` names the timings that miss the half hour, as an expected failure, and they must recover within 45 minutes. Every other timing must pass.

**Put back in part:** seed 10500100534 allows one further symptom in place of three. It passed with none, until a later change to the modems moved its timing. Tasks still wait at 3 timings of 40, against 1 on 70caa6a3,
and a doubt stays at 7 against none, which is not traced. A new test in `found.rs` gives the same case four times as long, and allows no symptom.

**Not put back:** seed 10900001066 still shows its two further symptoms at its own timing. Of 40 timings, 70caa6a3 shows each at 7, and a later build at 11 and 9, so the old line held by chance.
All four symptoms are one slow drain. A new test in `found.rs` gives the same case 100 minutes, and allows no symptom at 20 timings.

## Refusals under a duty cycle

The second reader was a tester, a model that had not written fc1aaba9. Its `was_short_of_duty`, in `check/limits.rs`, is
**wider than the product's rule needs.** Some excuse is needed, and this one covers only readings. It has not been narrowed.

| the node refuses only if | the checker excuses it if |
| --- | --- |
| 240 bytes wait. | Anything waits, even one reading of 4 bytes. `but_not_behind_one_tiny_reading` is an expected failure. |
| They need its savings and 20 s of earnings. | They need 10 s of the duty cycle, with 128 bytes added to each piece and no savings. At 10%, that is 1 s of airtime against as much as 17. |
| They are on one disk. | They are undelivered, even if they have long had a second disk. |
| A neighbour could take them, and every such link is rationed and has no standby. | Any rationed radio sent a byte in 120 s, even if the source is alone or has Wi-Fi. |

It hides seed 8000090064. That fails on 70caa6a3, which has no such rule, and passes now although nothing mended it.
It is narrower in one way: the node adds up the flows to all destinations, and the checker counts one.

**Put back.** The excuse is deleted, so `limits.rs` is what it was before fc1aaba9. Four seeds that it hid are now listed as open bugs: 8000090064, 5000000456, 8000000008 and 8000000176.
The last two pass on 70caa6a3, so they are the price of the rule. `the_first_seeds_find_nothing` leaves out 8000000008, which the list and the search still play. Its verdict is below.

## The bridge's booked tasks, TAK's deletions and the Python helpers

The second reader was a model that had written none of these.

| change | verdict |
| --- | --- |
| 9d979115 merges the tests of a task and an order that waited for the broker. | It is stricter: the same assertion, with a clean stop too, and the order must now pass. The kill comes a little later, once the post has asked the broker. |
| 9d979115 adds an expected failure for an overtaken task. | The bug is older, and is listed. |
| 55605fba makes the case of 600 readings a plain test. | It is stricter. |
| b3fdbfe7, 2b766d40, ff6bb197 and bba98c35 | They only add tests. |

## Waiting tasks that name their file

The second reader was the tester of these fixes, a model.

| change | verdict |
| --- | --- |
| `task-is-sent-after-its-file-was-cancelled.py` allows `overdue` beforehand. | It is as strict. Only that precondition differs, and it still fails if the task runs. |
| `a_cancellation_outlasts_the_folder_that_made_it` first expects `Stopped`. | It is as strict. The task must still end `Expired` and never run. |
| The console's test of held tasks starts the member. | Its assertions are the same. It no longer checks the words for a cancelled member that is absent. |
| The test of an old folder beside a new disk demands one `skipped`. | It is as strict about a second run. It no longer shows that the post sends nothing, which the manual does not promise. |
| `a_record_clears_a_member_...` presents its record after 20 s, and not 1 s. | The timing changed, but hides nothing: the test also passes with 1 s. |
| The rotation test in `errands.rs` no longer repeats the order. | It is stricter there. It has dropped the check that nothing runs before the repeat, which is now wanted. |
| Seed 1999500320 allows one symptom fewer, two seeds leave the list, and 1999701705 joins it. | The list is stricter for the old seeds. The known issues describe the new one, which I did not play on an older build. |

## A refusal in the audit on LoRa

**Looser, and not yet seen by a second reader.** `test_the_audit_is_prompt_on_modems`, an expected failure, now also allows "refused on a connected path". Seed 207 showed that once, for one reading, on fc1aaba9.
That commit's admission under a duty cycle was [the cause](bugs/rationed-sensor-refuses-what-fits.md). It is mended, and **the test is put back.**

## Rules and messages for any post

The second reader was the tester of the posts' fixes, a model.

| change | verdict |
| --- | --- |
| In eaad694f, the model of fires takes a reading without the field as cool. | It is as exact, with the same seeds and assertions, but it checks another promise. It is stricter about hidden fires, and **looser about repeated alerts**. An expected failure now covers the case that it gave up, [one fire with many alerts](bugs/one-fire-raises-an-alert-for-each-reading.md). |
| The same commit makes two expected failures plain tests, and drops `Ok` from a test of CBOR. | The first two are stricter. The last only follows a signature. |

## The rule on pace, refusals that fit, and a valley's start

The second reader was a tester, a model that had written none of these.

| change | verdict |
| --- | --- |
| In 017c527a, the model of fires has the rule on pace. | It is as exact, with the same seeds and assertions. It is stricter about repeated alerts, and **looser about hidden fires**: three hot readings at an even pace, with readings that lack the field between them, were three fires and are now one. The manual says so. The model reloads every row, saved or not, so it misses what a restart forgets. |
| a57148ac deletes the checker's excuse for a duty cycle, and the audit's. | Both are stricter. `limits.rs` is what it was before fc1aaba9. |
| It lists three more seeds as open. | That is honest, but two are the price of the rule, and not one: 5000000456 passes on 70caa6a3 too. Seed 8000090064 passes on 8add3cff. |
| It names the slow timings in `lora.rs`. | It is stricter. Any seven of 16 could be slow for any time, and now six named ones have 45 minutes. |
| c6099196 changes those timings to 0, 1 and 13. | It is stricter in all, with three against six. Timing 1 alone is looser, and the list must be fitted again whenever the timing changes. |
| 0a842b10 lists seeds 10042000398 and 10041000571. | They hide nothing new. Both fail in the same way on 60e85672. |
| 943acb65, acf5e18a and 8add3cff | They only add tests and cases. |

No test bounds how long readings of a few bytes wait under a duty cycle. After b4dac1f3, those of 2 bytes waited 23 minutes at 1% in `sim`, against 48 s on 60e85672.

## Bridges, gateways and clients (3634026c)

The second reader was a tester, a model.

| change | verdict |
| --- | --- |
| `tak-starts-over-after-each-cut.py` matches markers by source and text, and not by message id. | It is as strict. Each alert still needs a marker, and two alerts that share a uid count as one. |
| `test_an_overtaken_task_that_waited...` also falls silent at the reply, and is no longer an expected failure. | Its assertion is the same, but the post now crashes after it has accepted the task, which is an easier case. The new `test_a_request_that_was_overtaken_before_a_crash...` has the harder one. |
| `run_until` passes over skipped entries. | **It is a little looser** for all its callers, since a skipped entry used to break it. A task that is missing, repeated or out of turn still fails them. A needless second copy that the device bars no longer does. Only the test of a restored post needs this. |
| An export has four extension blocks, and not three. | It is as strict. The count is exact, and the fourth must be the added age. |
| An alert between a file's fragments makes six transfers, and not five. | It is as strict. The count is exact, and the alert must still be first. |
| a2debf70 and dc709345 change tests of waiting tasks and retries. | No assertion is weaker. Seed 1999701705 becomes a plain test. Seed 1999711113 joins the expected failures, and I did not play it on an older build. |

## What had had no second reader between 70caa6a3 and 60e85672

The second reader was a model that wrote none of them. It played each newly listed seed and case once on both of those builds.

| change | verdict |
| --- | --- |
| `a_refused_source_falls_back_…` in `keys.rs` needs a refusal first. | **Looser.** The expected failure that came with it is about a post's own key, so no test had the joint key with no refusal. The old test is back, as an expected failure. |
| The gateway's `ages.rs` takes no age from a date. | It is as strict. The row that left the table still runs, with the same demand, as an expected failure. One case became a plain test. |
| `test_second_copies.py` stops the first program before it renames the folder. | It is as strict. The assertion is the same, and a stopped program gives the node no more reason to refuse the second. |
| `test_open_bugs.py` allowed "refused on a connected path". | **Looser,** and already put back: that test is as it was at 70caa6a3. |
| `explore/case.rs`, `foreign.rs`, `mod.rs` and `radios.rs` add another network's packets. | They only add cases. No checker knows of that twist, so it excuses nothing. No listed seed was among the numbers that it takes from the tariffs. |
| Seeds 1999701705, 10000001080, 10000001426, 10031000055, 10500200095, 5033000703, 5271000394 and the five from 2291000011 are listed. | They hide nothing new. Each fails on 70caa6a3 in just the ways that are listed. Seed 10000001080 passes on 60e85672. |
| Seeds 10500100424 and 5031001564, and the cases `faint-wifi-…` and `file-holds-up-a-road`, are listed. | They fail on 70caa6a3 too, but in fewer ways than the lists allow. On 60e85672 the first and third show one more symptom. One timing cannot tell that from chance. |
| Seed 10950000077, and the cases `sleeper-misses-…` and `two-sleeping-meshes-…`, are listed. | The seed is a new kind of case, allows fewer symptoms than its twin 5000000077, and passes on 60e85672. The cases allow only a late task. |
| Six seeds left the list: 1999500987, 1999504264, 10400001238, 11000001719, 11000002096 and 11000700902. | **Looser,** since no test played them any more. Five pass at all of 20 timings, and are plain tests now. Seed 1999504264 still runs a cancelled task at 2 of 20, and is listed again. |

## The last mends (0b459832, ca092674, 6ad4c546, 70574b22)

The second reader was a tester, a model. It read the diffs, and played none of the seeds.

| change | verdict |
| --- | --- |
| `the_first_seeds_find_nothing` leaves out seed 8000000008, which joins the open list. | **Looser** for that seed, which may now keep a source with room waiting. It passes on 70caa6a3, so this lists a regression. The other 79 seeds and every other symptom are checked as before. |
| `worst_exposure_s` takes the least share of airtime as an argument. | It is as strict, since the old callers keep 0.35. The new test of tiny readings passes 0, so it would not notice that nearly all of them are refused. |
| Seeds 8000090064, 5000000456 and 8000000176 are listed. | It is stricter than the excuse that it replaces. Each allows one symptom, and no other seed may show it. |
| Seed 10500100534 may also show "tasks still wait". | **Looser** than before 7d1c1b6a, at the seed's own length. The new test in `found.rs` shows that they end, but it allows 6,440 s and plays one timing. It does not guard against a slower drain, or the doubt that stays at 7 timings of 40. |
| Seed 10900001066 keeps two further symptoms. | **Looser,** as recorded above. Its new test allows no symptom at 20 timings, so it bounds the drain at 100 minutes. |
| Seed 10500100424 may also show "radio saturated". | **Looser.** Its author counted that at 3 timings of 24, against 1 on 60e85672, which is too few to tell from chance. Nothing bounds how long or how often this seed saturates its radio. |
| `reboots.rs` expects no task to leave, and not one, if no peer bears out the date. | The count is as exact, but **it demands less**: a fresh task no longer has to leave. The one that left did so at the cost of a live task. The wait is a listed bug with its own script. |
| `short-power-cut-deletes-a-peers-live-task.py` starts the post before it waits. | **Looser** than the tester's script, since a battery clock now comes back. It is stricter in demanding both tasks in order. If neither leaves, it gives no verdict, which still fails CI. |
| `test_suspend.py` finds the TAK event by `-2-alert-`, and not by the message's id. | It is as strict. Node 2 sends one alert, and the bounds on its time are the same. The loop has no deadline, so a missing event hangs it. |

Another tester, also a model, found these as strict or stricter: the changes to seed 72239 in `test_meshes.py`, to `next_hop.rs` and to seed 2291000015, and the tests changed in 9d11a82c, 38c186cf and e5e651aa.

## The picture's mends (4a0a4887, 600f186a, 64c8bdd1, 5fb724a9)

The second reader was a tester, a model. It read the diffs, and ran the tests.

| change | verdict |
| --- | --- |
| `fires_in` no longer joins readings by their pace. | It is stricter about hidden fires, with the same seeds and dice, and still demands exactly one alert for each. It now counts a paced fire with battery reports as several, as was decided. |
| `one-fire-raises-an-alert-for-each-reading.py` and `battery-reports-repeat-an-alert.py` use a rule with a gap. | The count is as exact, but **they demand less**: a plain rule may repeat its alert, as was decided. The unit tests `an_even_pace_joins_no_fires` and `a_slow_sensor_…` pin what a plain rule does. |
| `a_restart_after_each_battery_report_repeats_no_alert` uses a gap. | It is as strict about the alert, but **covers less**. Under a gap a battery report changes no saved state, so the restarts test only that bursts are saved. |
| `a_slow_sensor_that_also_reports_its_battery_…` has two rules. | **It demands less** of a plain rule, as was decided, and is exact for both. |
| The joined half of `a_second_fire_raises_an_alert_although_…_apart` uses a gap. | **It demands less**: joined posts no longer make one fire of it under a plain rule. The half that guards against a hidden fire is unchanged. No test had a gap with posts that are apart, and that hides the second fire. It is now an expected failure. |
| `an_even_pace_joins_no_fires` replaces `…_of_a_sensor_that_is_known_to_take_turns_between_posts`. | It is stricter. It demands the same three alerts with no hint from the other post. |
| `a_rule_with_a_gap_joins_…` replaces `but_a_reading_for_another_post_hours_before_…`. | It demands the same one alert only under a gap, and adds two cases. It dropped the other post's reading, which `a_clear_reading_at_another_post_parts_two_fires_within_a_gap` now plays. |
| The two tests of a reading that is dated back give it a prior age. | They are as strict, and truer: a node always gives that age. They no longer cover a sender before 0.5.0, which could not date a reading back. |
| `a_rule_that_comes_late_alerts_…` expects its words in another order. | It is as strict. |
| `an_edit_that_loses_is_kept_although_its_author_has_burnt` must pass, and two scripts moved to the fixed. | It is stricter. |

That tester changed three tests itself, which no second reader has checked yet. The two tests that a reading for several posts has one row now demand one row for each
[message](bugs/reading-for-two-posts-is-kept-twice.md). `T=95` became `T=95C` among the readings that a rule cannot read, and the test of the cause for other capitals became one that such a field is read.

## Reports, memory and the console (520eb250, 37fe902e, 3cea149e, aa1303de)

The second reader was a tester, a model. `lost_tasks.rs` fails with the issuer's question taken out, and both new scripts
fail on 34784444.

| change | verdict |
| --- | --- |
| `added_posts_do_not_deliver_…` in `any_post.rs` becomes `an_expiry_does_not_speak_for_added_posts_…`. | **It demands less,** since the promise is smaller: the added post may deliver. The old test was an expected failure, so nothing that held is let go. The new one plays the same case, and is exact about the report, its posts and both inboxes. |
| `expiry-for-any-post-names-no-posts.py` replaces `new-post-delivers-what-is-expired.py`. | **It demands less** in the same way, and the old script would still fail. The new one needs both the delivery and the expiry, and the exact list. It left out `trace`, which still said "never will be". That is mended, and the script checks it. |
| The tall alert in `test_console_guard.py` is scrolled through in steps, and not to its end at once. | It is as strict. The jump is now refused, which `test_console_reading.py` demands, and the assertion is the same. |
| Two tests in `test_console.py` expect "cut off: no neighbour is in touch", and not "live". | It is as strict. The text is exact, true of a lone post, and shown only once the post answers again. `test_console_headlines.py` has "live". |
| The drill's `Ok(())` becomes `Ok(_)`. | It is as strict, since only the type changed. The drill does not check the new `is_repeat`. |

That reader changed one script itself. `tasks-that-outlive-their-issuers-disk-get-no-report.py` waited 12 s for a copy that
comes after 12.0 s, and gave no verdict in two of four runs. It now waits 19 s, and its short task lives for 20 s and not 15.
Its verdict is the same, and it still fails on 34784444.

## Preludes, retries and three limits (481438ea, ca579f53, 3e71bde0, 31d64d6b, 8e3a24a6, 18946e68)

The second reader was a tester, a model. It switched off the preludes, the retry's place and `unavailable` in turn with the tests unchanged, and saw the directed tests of each fail.

| change | verdict |
| --- | --- |
| The simulator excuses a doubt after a crash that follows a prelude. | **Looser, and narrowed.** It took the first empty page of a start for a prelude, and every empty page after it, so it trusted the mark of nearly any idle node. Now entries must be unread. What is left is a real [cost of the design](position-before-serving.md#what-it-costs). |
| `echoes.rs` accepts `unavailable`. | **Looser, and put back** for every disk that has not been damaged. A planted node that put off each repeat now fails 11 of the cases in `found`. |
| The audit excuses a task that is given up behind a later retry. | **Looser, and narrowed.** It asked only that a later task was retried first. That task must now also have run, and a planted history checks both sides. The rest is a limit in the guarantees. |
| A test in `bookings` and one in `records` expect a retry to be skipped. | They are as exact, but **demand less**: after a plain crash an overtaken retry no longer runs. That is [the decision](place-of-a-retry.md#always-the-place-of-the-booking-070). The one in `records` no longer has a retry that runs before the old task comes. |
| The held task that a power cut has outlasted holds up a later one. | It is as exact, and ends as before once the task is cancelled. It demands the wait in place of the guess. |
| `nor_if_the_application_keeps_no_record` restores an image, and the test of a later task does too. | The first is stricter in its 30 cases and in the copy that leaves no trace. It no longer demands a `skipped` entry, only that the message is not served again and ends `in_doubt`. The second has other times and the same demands, and fails without preludes. |
| `a_restore_costs_no_expiry_…` expects `expired` with no record too. | It is stricter. |
| Two expected failures about hidden ages are plain tests. | They are stricter than an expected panic, since the message must be listed, and delivered once it is settled. They no longer demand delivery unaided, which the guarantees now name as a limit. |
| Seeds 1999500320 and 1999504264 moved from the open list to a test. | It allows the same one symptom, but would not notice if the symptom went away. A directed test shows that the cancellation was never shown as final. |
| Seeds 1999504657 and 1999821939 left the list. | **Looser,** since no test played them any more. They are a plain test now. |
| Three tests in `site.rs` went with `holds_a_copy`. | Their cases are played. Scripts on real processes restore a folder by copy, by `rsync` and on a new machine, and `chown` or move one after a stop or a kill. All pass. |
| `served-tasks-vanish-after-a-restore.py` reads past the prelude. | It is as strict. Only its set-up differs. |
| The drill's device owns to its files, and the drill fails if a file comes twice. | It is stricter. A planted node that serves each file twice shows "a file came twice". One that takes "had" for "lacks" shows "a file's state is false" at seed 1999821939, but at none of the first 400 drills, so that seed must stay a test. |

The tester changed one expectation itself. An owner that stores no empty page's position now gets one prelude before each later page, and not none. Its second reading is [below](#the-last-changes-to-the-checks-of-070).

## The bridges' mends (51c79ee5, de415071, 8069be98), and the picture's second mends (917a3eb5, 74f4e229)

The second reader was a tester, a model. By its reading, `one_disk` changes only a gateway's answers and custody signals, and not what it keeps or sends on.

| change | verdict |
| --- | --- |
| `sessions.rs` sets `one_disk` for its plain and TLS peers. | Each is as strict, but **covers the default no longer**. On sockets, only `by_default_a_bundle_for_another_peer_…` plays it, with neither TLS nor custody. Its loop has no deadline. |
| Two tests in `answers.rs` set it. | They are as strict. The first is stricter about the mesh, where the setting must change nothing. The three new tests play the default for bundles between peers and for fragments. |
| Two tests in `custody.rs` set it. | They are as strict. By default only one claim is played, so not the layout of a signal for many, nor the refusal of a full spool. |
| `custody_of_a_bundle_in_fragments_…` sets it. | It is as strict, but left fragments under custody with no test of the default. `by_default_fragments_under_custody_…` now plays that. |
| Five scripts set it. | Their verdicts are unchanged. They are about ages and order, and need an acknowledgement only to go on. **None plays the default**, in which a peer also offers its task again. |
| `second_gateway.rs` expects five blocks. | It is as strict. The count is exact, and a new assertion names the fifth. |
| `a_bundle_with_no_age_block_keeps_its_age`, an expected failure, became `…_is_at_least_as_old_as_the_gateway_has_timed`. | **It demands less**, as was decided: 1 s and the mark, and not the two hours. Both are exact, and a bundle with an age block must have its whole age and no mark. |
| 917a3eb5 | It adds a test, and changes none. |
| `equal_readings_…_have_a_row_each_…` and `equal-readings-by-turns-are-dropped.py` replace the tests that a reading for several posts has one row. | **They reverse the demand**: the old script's six messages must now leave six rows, and not three. Both counts are exact, and a message that comes again must still add none. The unit test has one order of arrival, where the old one had 200. |
| `T=95C` replaces `T=95` among the unreadable readings. | It is as strict. `T=95` is now read, and the new one still needs a field in other capitals to be noticed. |
| `a_rule_reads_a_name_in_other_capitals_…` replaces the test of the cause. | It is stricter, since it demands the value in three encodings. It accepts any cause for a unit after the number. It also pins that `in.Temp_C=99 in.temp_c=20` reads as 20. |

## Encrypting between devices (f2a15b74)

The second reader was a tester, a model. It read the diffs, and ran the node's tests and the seeds with packed bodies.

| change | verdict |
| --- | --- |
| `key_due_s` lets a source of an older fleet refuse until it has had a lasting path. | **Looser,** as the decision that a first message may wait demands. It was also looser than its journal entry said: it excused every message between two devices, even after the source had the key, and those for any post. It now ends once that disk has accepted one secret for the destination. That tightening has its second reading [below](#the-last-changes-to-the-checks-of-070). |
| Five tests of `awaiting_key` run on an older fleet. | They are as strict there. But they **covered less**, since none showed that a post of a new fleet refuses an unknown number. A new test does. |
| `a_reading_for_an_unannounced_posts_number_…` expects encryption, and no refusal. | It is as strict about plain text. `with_identity_keys_a_first_message_…` shows that such a post can read the reading. |
| `a_small_sensor_takes_readings_for_every_announced_device_after_a_restart` first sends to each, in an older fleet. | **Looser** there. After a restart out of reach, such a sensor now refuses announced devices to which it has never written, unless it stored their announcements. 0.6.0 sent those plain text. A new fleet is held to the old demand. |
| `a_sensor_that_an_earlier_release_enrolled_awaits_…` must pass, on a mesh. | It is stricter. |
| The command line's test of `devices` sends between two sensors, in both kinds of fleet. | It is stricter about delivery. A new fleet now takes a mistyped number, which is a change of behaviour, and the test demands it. |
| The count of one plain piece left the gateway's test in `coding.rs`. | It is stricter, since that alert must now be refused. |
| The count of no plain pieces left `a_post_enrolled_later_…`, and covered only the truck in `a_post_or_issuer_takes_no_secret_…`. | **Looser.** Both now check the stored pieces. |
| `procedures.rs` expects no file `devices`. | It is as exact. |
| `audit/secrecy.py` and `explore/keys.rs` look for plain text between devices too. | They are stricter. |

## The end of old releases (290d3070, 230525c8, 11261dac)

The second reader was a tester, a model. It read the diffs, and tried the refusals and upgrades on real processes of 0.4.0 and 0.6.0.

| change | verdict |
| --- | --- |
| The tests of going back are gone. | Their case has ended, and `test_releases.py` is exact about the refusal of a data folder and a post's folder. No test has an old gateway refuse a spool. By hand, 0.6.0 refused one and changed no byte. |
| The tests of a recall and of a file that was written out for a member went with their mechanisms. | **They cover less.** A store of 0.6.0 can still hold either, and no fixture has one. That a recall cancels nothing now rests on the general test of an odd extension. |
| The two tests of a history that went back run 0.6.0 in between. | They are as strict, and one was an expected failure. |
| The mixed fleets run 0.6.0 in a fleet with the authority of 0.4.0. | The assertions are the same. **They cover less** where a relay of 0.4.0 stored the only copies in their long form and was then upgraded. A scripted relay plays that form, but no fixture has it. By hand, such a relay delivered all 40 readings after its upgrade. |
| The tests and scripts of relays, members and issuers that run 0.4.0 or 0.3.0 are gone. | Their case has ended, and the test of the refusal is exact. It plays only a neighbour. By hand, a device of 0.4.0 behind a relay of 0.6.0 delivered its readings, and got its tasks only once it was upgraded. |
| One test of a burnt issuer in an old fleet replaces two with an old relay. | It demands the same file within 120 s, where those allowed 110, and over fewer hops. Their detours are gone. |
| The retry of a wiped sensor moved from a script to `test_any_post.py`. | It makes the same three retries and demands the same arrival. It looks for a crash at once and not after a second, but the answer must come first. |
| `ports.rs` runs no old binary. | It is as strict about a service that starts late. It no longer crosses a relay of another release. |
| The upgrade of copies for MQTT starts from a fixture, with lifetimes of 30 days. | It demands the same counts, order and removal, and the short task must still be dropped. **It demands less** of the lifetimes, since one that the upgrade shortened by minutes would now pass. |
| The test of two posts of 0.4.0 starts from a fixture. | Its assertions are the same. Both posts now start upgraded, where they went one after the other. |
| `upgrade-turns-expiry-into-doubt.py` became a test that asserts `in_doubt`. | **It demands less,** since the wish for `expired` is given up, and nothing was mended. That release noted too little for any other true answer, and the guarantees say so. The test cancels its task, so the expiry itself is no longer played. |
| Two globs name `v1-*.log`, so as to leave out the bolt. | They are as strict, since they match what they did before. Two others had become **looser** unseen: `ls *.log` passed on the bolt alone, in `cards.rs` and `procedures.rs`. The tester narrowed those, which no second reader has checked. |

## The last changes to the checks of 0.7.0

The second reader was a model that wrote none of these. It read the diffs and the code around them, and ran no test and planted no fault.

### The search of every schedule (5191908c)

**It is looser for an owner with no record, and has to be.** [The argument](position-before-serving.md#why-no-design-closes-that-window) holds.
`nor_if_the_application_keeps_no_record` copies the disk after a stored prelude, serves the task, restores the copy and demands `in_doubt`. A crash at step 22 leaves that disk and that position, and the old search demanded `expired`.
The crash at step 21 leaves the mark and an older position, as does `nor_after_a_power_cut_if_the_application_read_on_…`. So no node could pass both the old search and those tests.

The excuse still needs a task that the disk has marked, and that was skipped after its lifetime. It covers only a crash before the next read is made. A false `expired`, a repeat and a wrong order fail as before.

`is_after_a_prelude` is a little wider than the argument needs:

- It holds after any empty page with a newer revision, and the node also revises its log for other reasons. Unlike the simulator, it does not ask that entries are unread. That matters only if the disk also has a mark on a task that was never served.
- It trusts the disk's mark, as the excuse for a commit under way does. A node that marked too much in that window would pass.

The two casts with a record get no such excuse, so the old demand is still played. They use bookings only. The old demand is therefore no longer played with keys, which concern the source and not the inbox.
They also keep the old excuse for any doubt at a wiped device, although a record should leave none.

### The others

| change | verdict |
| --- | --- |
| 16fe1ef9: the test of an unknown version changes 5 to 6. | It is as strict. The number is exact, and is again the first that no release writes. |
| 16fe1ef9: the test of first lines expects `authority 3` and `credentials 5` of a new fleet. | It is stricter. Both old cases stay, one under `without_identity_keys`, and the third is new. |
| 32fa53f0: the simulator trusts the mark after an empty page only if entries are unread. | It is stricter, since it only adds a condition. It still does not ask whether the owner has a record, and it lasts until the next page, not the next read. |
| 32fa53f0: `unavailable` fails a case unless the disk has been damaged. | It is stricter. Any damage excuses that disk and its copies for good, whichever message it took. A group's refusal is not looked at. |
| 32fa53f0: the audit asks that the later retry has run. | It is stricter. The later task must have run within 2 s after the earlier one's end, or before it, and every caller has such an end. The new test plays both sides. |
| 32fa53f0: `an_application_that_stores_no_position_of_an_empty_page_is_served` expects eight reads, and not six. | It is as exact, and all three tasks must still come. **It demands less speed**: two reads for each later page, where it was one. The manual says so, and `nor_if_the_preludes_of_an_earlier_task_were_lost` needs those preludes. |
| e33776f9: `key_due_s` | It is stricter. The new time is never later than the old, and is zero for any post. A first message's own acceptance does not excuse it, since the time that its path allows still counts. |
| 27e855c4: a script waits 19 s for a copy, and its short task lives for 20 s. | It is as strict. That wait only decides whether there is a verdict. The task still ends before the truck meets the sensor, and the reports that it demands are the same. |
| db2acff6: the search uses all cores, and the scripted meshes use mimalloc. | It is as strict. The schedules do not depend on the threads, and those meshes had no allocator that counted memory. |
| e80566b0: CI's steps run side by side, with other priorities and numbers of threads. | It is as strict. No seed, limit or assertion changed, and debug assertions stay on. The two filters of open bugs are complements, and the four steps run every test of `cargo test --workspace`. The examples are no longer linked, though clippy checks them. |
| The commits on rounds add a field to `Air` and `Need`, and change the calls that set up tests of `Session`, the handshake and `Forecast`. | They are as strict. No expected value or test vector changed. |
| 3e9dba0a: the link's test mesh gets an engine and a duty cycle. | It is as strict. The defaults are what the old tests had. |
| 3e9dba0a: the test of a lying peer also plays rounds, and one kind of step now calls `want`. | It is as strict, with the same seeds and bound. That step used to pass 5 ms, so **the old engines play other conversations** from those seeds. No fuzzer's target plays rounds. |

## A group waits for every member's key

Seed 7000000195 failed as "kept waiting by a source with room". A sensor of an older fleet, with no neighbour yet, sent one file to a post and to another sensor. It lacked the sensor's key, so it refused the group, and accepted it within 4 s of its first contact.

The checker excused the wait of the message to the sensor, but not of the one to the post. Yet it also demands that a group be accepted whole, so only plain text could have passed, which is what 0.6.0 sent.

| change | verdict |
| --- | --- |
| `keys_due_s` starts the 30 s of a group's messages when the last member's key is due. | **Looser** for the other members of such a group, in an older fleet alone. The group as a whole has the limit that its slowest member had. `a_group_may_wait_only_until_every_members_key_is_due` pins that limit, and that a single message or a new fleet gets no excuse. A second reader agreed, from the code: the excuse needs a fleet with no identity keys and a member that is no post, and no node could meet both of the old demands. |

## A script's follower after its verdict

The local copy of `restore/python-record-begins-late.py` ignores a thread's exception once the verdict is in. A second reader compared the two files, and found it as strict: that one line is the only difference.

## A test of an upgrade acknowledged the task that it counts

`test_an_overtaken_task_runs_once_though_a_copy_sends_it_again` hung once under load. If the last task came after the first read, the second read presented a position, which acknowledged `climb`.
The test then waited for `climb` again. Delaying that task by a second gave the same hang. The test now presents no position, so it counts every task that the device was ever given, and it passes with that delay too.
A second reader found it as strict.

## Two more changes

| change | verdict |
| --- | --- |
| `backlogs_share_a_round_evenly` expected turns of 704, 704 and 56 bytes, and became `backlogs_share_a_round_to_within_a_frame`, with 960, 704 and 56. | **Looser** about evenness, a second reader found. It is still exact, and every claim is served. |
| `test_a_command_that_is_slow_to_switch_the_radio_on_is_left_to_finish` has its two marker files outside the rig's folder. The next sleep's command once wrote there while the folder was being deleted. | Its waits and demands are the same. |

## Two faults that an alarm set off

Two tests in `test_mqtt_faults.py` cut the link or froze the post when the word "fire" went to the broker. An alarm has that word too. So the fault could come before the alert's own
publication, and `test_what_a_consumer_had_as_the_node_lost_its_disk_is_not_called_expired` also froze the restarted post for good. Both now wait for the alert's topic,
which is the moment that they had before. Their waits and demands are the same.

A second reader found both as strict. In 0.6.0 only the alert's own publication had the word, and only that publication has the topic now: alarms go to
`embermesh/1/alarms`, and the bridge subscribes to no such topic. The first test still demands that the cut happened, and the second that the consumer had the alert.

## A reader's pause on a page that stalls

`test_console_reading.py` rested 1.1 s by the test's clock, in which the page must look twice, 0.7 s apart. On a loaded machine the page missed a look, rightly held the words
unread, and ignored the one press. Stalls of up to 0.9 s that were put into the page made it fail so. The same 1.1 s now pass among the page's own timers. The presses and
demands are the same.

## Rounds and logs, read a second time

| check | verdict |
| --- | --- |
| The limits in `link/tests/link/rounds/carriers.rs` were relaxed before the file first landed. | No check that had landed is looser, and the first limits are not on record. They guard the measured gains, and state no promise: 140 kB against 148 kB measured, and a median of 4 s against 2.8 s. Two are **weak**. Two hidden drones have 60 s for 80 kB, which they may manage without the long gap. The slowest contact on a full channel may take 30 s. |
| 42 tests of modems also run on rounds. | As strict. They are the same functions with the same limits. Under rounds the mesh makes each node want its few neighbours, as a real node would have to. The other tests of modems do not run on rounds, and those of `modems/carriers.rs` are among them. |
| `rounds::pairs` demands more of a parent's backlog. | Stricter. |
| The lab's tests of sleep gained rounds as a third radio. | As strict for the first two radios. Three tests leave rounds out, and rounds are known to miss one of them, which is not played as an expected failure. |
| With `copying = "logs"`, `sim` does not check the bound of 32 copies of a control message. | As strict by default. **Looser** with logs. The limit of 512 flows takes its place only on sensors, so nothing but room bounds the copies on hubs. The manual now says that the bound is gone. It needs a successor before logs become the default. The setting has since been removed, and the check is back for every run. |

## Rounds on stand-ins were told a jitter that the stand-ins lack

`test_a_radio_from_the_box_is_set_up_and_is_so_again_after_a_reset` once passed no message in 120 s, on two SX1262s with rounds at a load of 200.
The nodes took their jitter to be a real chip's 5 ms. But each of the 25 or so calls that turn a stand-in round goes through Python, so both were deaf when the other's turn came.
Delaying each call at random showed the same. These are the seconds until the first message, from one run each:

| mean delay of a call | 5 ms of jitter | 100 ms | 400 ms |
| --- | --- | --- | --- |
| 1 ms | 2.5 | | |
| 3 ms | 14 | 4.7 | 5.3 |
| 8 ms | over 40 | 24 | 9.1 |
| 15 ms | | | 16 |

The manual says that `jitter_ms` must be no lower than the truth, so the pairs with rounds now set 400. Their waits and demands are the same.
It is **looser** in that no test on real processes now plays rounds with a driver's own jitter. No second reader has checked this yet.

## Two races, and a grid at the edge of its capacity

| change | why |
| --- | --- |
| `relieved-sensor-never-fetches-a-group-file.py` has the post meet the truck before the sensor, and gives no verdict if the truck still gets the stubs. | The post's two neighbours tie as mirrors, and the one that it met last wins. In 21 of 72 runs with a stalling wire that was the truck. The truck then had the stubs and the whole file, as promised, but the script never lets it meet a member. Its waits and its demand are the same. |
| `test_the_quarantine_keeps_them_through_a_restart` looks again if a listed version has gone before it is downloaded. | A file's version gets a new name as more of its pieces come. The quarantine must still come to hold exactly what was sent. |
| `a_grid_of_sixty_recovers_from_its_cold_start` is now expected to fail, and a grid of 50 has the same demands. | **Looser.** It passed when it was written, and failed once an only copy beaconed (51894409). At five timings, one left readings undelivered before that commit and one after, so it had passed by chance. The beacon mends a late second copy, and stays. Beaconing only when no neighbour is heard delivered everything, but with a median of 35 s against the limit of 30, and was not kept. |

A second reader, who ran nothing, found the script as strict, and the quarantine's test as strict once it passed over only `unknown_message`. The grid is looser: the one of
60 now accepts any number of undelivered readings, and nobody has seen the one of 50 fail without the fix for islands. The same reader found the console's pause
[above](#a-readers-pause-on-a-page-that-stalls) slightly looser, since it excuses a page that stalls itself, and agreed that the drivers' `jitter_ms = 400` is looser.

## Replies, and a lull before beacons

| change | why |
| --- | --- |
| The link tests' `bowl` goes on for up to 40,000 frames, in place of 20,000, if some pairs have yet to meet. | **Looser in its set-up only.** Among 200, a sensor beacons about every 13,000 frames, so half have one beacon in the first span, and about one in a hundred of those is lost. A trace showed one collide with a reply of the post's, 1 ms apart. What the tests then measure is the same. |
| `a_grid_of_sixty_recovers_from_its_cold_start` must pass again. | Stricter. |

A second reader agrees. `bowl` still demands that all meet, but a crowd that needs up to twice as long no longer fails there.

## The hush is only for crowds

`sensors_leave_the_channel_to_a_passing_drone_and_not_to_one_that_stays` had four sensors, which are [no longer hushed](rounds-among-carriers.md). It is now
`a_dense_island_leaves_the_channel...`, whose two busy sensors also hear four idle ones, with the same three limits. The old mesh has a test of its own, which demands that its lanes
stay open. A second reader found it as strict for dense islands. For sparse ones the demand is reversed on purpose, and nothing limits what their chatter costs a drone.

## Leaves

None of these changes a verdict on a mesh without leaves.

| change | why |
| --- | --- |
| The samples of `tests::formats` leave out certificates that name a leaf. | The samples are found by feeding noise to the decoder, which now accepts one more value of a certificate's rights. The released fixtures are untouched. **Looser:** releases before 0.7.0 cannot read that value, and the wire's version was not raised. The manual says to upgrade first. |
| The checker takes no leaf for a second disk, and no path through one. A leaf that hears several nodes counts as joined to one, which leads to the first post if any does. | It relays nothing, and has one parent. |
| A leaf counts as a node with no battery whose clock is always wrong. Its readings may be late by its time off, and by a sixteenth of the time before that. | It has no wall clock, and writes its running time at such intervals. Its tasks get no such excuse. |
| After its destination has lost a disk, a message may stay in doubt if its source is a leaf that has restarted or let it lapse, or if its destination is a leaf that has restarted again. | A leaf cannot prove its time off, and keeps one age for all of a flow's lapsed messages. **Looser than for a node** in that last part. Before the excuse, 16 of 3,000 seeds failed so. |

A second reader agrees with the first three, and found the last **looser than it needed to be.** It let every task for a leaf that had been erased and had restarted go with no report at all,
however much later it was sent. The excuse now needs a report of `in_doubt`, and a restart that was not over when the task was sent. The 300 seeds in CI pass so. Of the 5,000 from 20,000,100,000,
only 20000101159, which failed already, shows more: sixteen tasks wait for good. It is listed with those symptoms.

## Batches that wait for a reservation

These are in `custody/full_air.rs`.

| change | why |
| --- | --- |
| `an_overloaded_channel_leaves_no_backlog_on_one_disk` ends by giving each source 100 readings. It now waits twice their airtime between sources. | **Looser.** It demanded that thirty such batches be accepted within seconds. They need 46 s of the channel, so that was the loss itself. It still demands that each source takes a whole batch again after the overload. |
| `offer_and_watch` made its calls one after another, and now makes them all at once. | Stricter. A call that waits a round trip would otherwise have spread the sources out. A reading's age counts from the call. |
| Five sources at five times the channel were allowed 35 s, and now have 30. | Stricter. |

A second reader, who did not run these, agrees with all three. The first asked for more than the channel carries. `nor_if_the_first_batch_to_come_could_fill_the_channel_alone` now covers batches that come at once.

## A new test of a post's death

`readings_get_their_second_disks_in_time_when_a_post_dies` was written with a LoRa camp of 12 as well. One of its readings took 40 s at one timing, so that camp was left out before the test
was first committed. The known issues list it, and a camp of 30 is played as the open bug.

A second reader notes that no test plays the camp of 12, so a worse wait there would go unseen.

## Changes since 313f14ce that had no entry

A second reader found these in the diff. Nobody built 313f14ce to compare, so a case that is new among the open bugs may be a regression.

| change | verdict |
| --- | --- |
| Seed 5000900353 in `rounds.txt` was also allowed to saturate a radio. | **Looser,** and it excused a symptom that the seed had not had. The seed passes now, so the allowance is gone. |
| Seven more seeds joined `rounds.txt`. | They are finds of the search, and no passing test was moved there. 11000700424, 11000702264 and 5040002871 also fail under contention. 5020000797, 5030001424 and 5040001846 pass there. 5030001332 now passes on both. |
| The open case of rounds at every timing is another one, which may also saturate a radio. | The old case must now pass, which is stricter. The new one is an open **loss**. |
| `copy-pressure` left `scenarios.txt`. | As strict. Its own seed now keeps every promise, and `storms.rs` still plays it. That test allows 2,000 late readings, and seed 9310 is now played as the open bug. |
| Five batches on a slow channel, and `busy` 51 and 66 and `light` 135 on rounds, are new expected failures. | None of them was a passing test. |
| The tests of `copying = "logs"` are deleted. | The setting is gone. The three that were expected to fail have twins that must pass. |
| A call in the node's own tests may wait 3 s for its reply. | Slightly **looser:** it applies to every request, though only readings wait for a reservation. |
| The parked drone and four seeds at 1% must now pass. | Stricter. |

## Seed 10500200095 shows another of its symptoms

It was listed as never draining. It now drains, and its own timing shows `kept waiting by a source with room`, which is all that it may now show. Over 12 timings, 0.6.0 shows that symptom at 10 and
never drains. This build shows it at 10 and always drains. So the symptom is not new, and two others are no longer allowed.

A second reader played the 12 timings on both builds, got the same counts, and finds it stricter than before.

## A lost task's doubt is marked

An audit of real processes (`audit local --varied --reboots --seed 910013`) had a replaced post report `in_doubt` for tasks that its old disk had reported `expired`.

| change | why |
| --- | --- |
| `a_repeat_that_outlives_its_issuers_disk_is_not_expired` expects its one `in_doubt` to be marked `may_be_outdated`. | As strict: it still demands exactly that report. The manual promises the mark on such a warning, and the test had pinned its absence. |

A second reader finds it as strict: the test still requires exactly one outcome, and that it is not `expired`.

## The link's own tests, moved to rounds

These pinned a mechanism or a datagram of the old engine. Each case is still played.

| test | what changed | as strict? |
| --- | --- | --- |
| `a_record_of_two_frames…`, `a_relay_passes_a_record_on…` | The two haste rules are gone: a second frame waits for a turn, and a relay replies first. The limits were 0.10 s and 0.040 s a hop, and are 0.14 and 0.055. | **No.** Rounds are slower here: 0.129 s against 0.084, and 0.050 against 0.034. |
| `a_record_and_its_answer…` | The datagrams have 65 and 76 bytes, where they had 63 each. | Yes. It is exact. |
| `an_only_copy…` in `bowls.rs` | It no longer demands that another sensor's records wait for the budget. | Yes, for the only copy. |
| `endless_talk…` | The link has no budget now, so its sensors talk as fast as the node's budget lets them, by the crowd that the link reports. | **No.** Sensors that flood the urgent lane with no limit drown their post: 0 readings of 60 come. With the link's former report 39 come, and now all. |
| `a_posts_own_sensors…` | Sensors now join any carrier. It demands that, and that their readings still go at once. | It tests the opposite rule. |
| `a_carrier_meets_a_score…` | The sensors have a route, since those with none all join by design. | Yes, with the same limits. |
| `ends_that_rank_two_modems…` | The truck has a route, and its beacons, which now come every 16 frames, are left out of the count. | **No.** The same 600 now covers less. |
| `what_a_driver_adds…` | It pads to 31 bytes, since no call is short enough for KISS to pad. | Yes, with the same limits. |
| `only_the_normal_lane…` | It begins at 200 s, since at 60 s a probe gave the reading a ride. | Yes. |
| those that told frames by their first byte | They count calls with entries too. | Yes. |
| the node's `sensors_on_modems_learn_their_island…` | It asks for the route from node 4 to node 2, and not back, since a relay is now told of those behind it. | Yes. Only a table of the island gives that route. |
| `planner.rs` | Its counts of sensors are those at which rounds keep up and fall behind in the simulator. | Yes. |
| `test_mixed_radios.py` | A modem meets this release. With 0.5.0, the IP radios must hold beside a modem that cannot meet. `test_modem_upgrade.py` plays the rest. | Yes. |

## Changed when a task that waits for a file became an ordinary task

| change | why |
| --- | --- |
| The drills no longer demand that a cancellation before the file's arrival stops the task. | Looser: the task is now on its way, so a cancellation can come too late. They still demand a true state, and now also its place in the order, and no run after `expired` even after a repeat. |
| The drills' operator leaves a named task alone while the post shows its file on its way. | It cancelled a task whose file was only slow (seed 1999002951). A file that never comes still fails the drill. |
| `task-is-sent-after-its-file-was-cancelled.py` and `held-task-runs-after-its-lifetime.py` cut the link before the task is ordered. | Otherwise the member has the task and rightly runs it before the cancellation, or within the lifetime. |
| `cancelled-held-task-stays-overdue.py` retires the revoked member. | Looser: the task stays `overdue` until then, as any task does. |
| `rotation-forgets-a-call-off.py` waits for the cancellation to arrive, and `wrong-clock-ends-a-held-task.py` takes the blocker's id for its name. | Only their preconditions have changed. |
| In `test_held_tasks.py`, a member of an earlier release is upgraded before it runs its task. | Looser: it cannot wait for a file. The test now also plays 0.6.0, and demands that a later task follows. |
| In that file and `test_groups.py`, a cancelled task shows as `skipped`, a restored post resends nothing, and a replaced post's repeat is skipped and not refused. | As strict: the task runs at most once. |
| In `held_tasks.rs`, the stage is no longer `Waits` after a release. The test of a cancelled file has moved to `waiting_tasks.rs`. | A stored hold is now sent at once. |
| The tests that count a revoked node's offers add `under_revoked_keys` to `rejected`. | As strict: the counter was split. |
| The listed seed 10500100534 may also show "a spare is never dropped". | **Looser** by one symptom. The mesh is still draining when the seed ends, on both engines. Contention showed that symptom at 8 timings of 20, and rounds at 9. `found.rs` demands that it drains in two hours. |
| `rounds.txt` is merged into `seeds.txt`. 5000000077 may show three symptoms fewer, and nine seeds and two cases must now pass. | Stricter. Each that was moved passed at 20 timings, except 5000900353, which saturates a radio at two and is played at its own. |
| The open bug `sleep::a_backlog_on_modems…` is played at 25 timings in place of 5, and a first reading that waits for another waking counts as that bug. | **Looser** by that symptom. Of 40 timings, the first reading waited at 6 on contention and at 1 on rounds. The rest waited at 37 and at 6, so five timings can all pass. |
| Seeds 5060000805, 5060002190, 5060003345 and 5060004249 joined `seeds.txt`, and have left it again. | They are **regressions**, and so may not be expected failures: contention kept three of them at 8 timings of 8, and the fourth at 6. They are unmended, and the known issues describe them. |

## Two checks of the audit that asked for more than the guarantees

| check | why it was wrong | now |
| --- | --- | --- |
| "delivered, and skipped" | The rude owner takes a page, loses its position, and allowed 2 s for the entries to come again. Two readings of 8 s ended in that moment, at a post that had just restarted and was unsure of their age. They came as `skipped` after 2.08 s, with `in_doubt` at the source, which is true and documented. | An unacknowledged entry that has not come again may still come as `skipped`, once. A repeat of the message itself is limited as before. |
| "in doubt, with no disk lost" | The guarantees say that a device which remembers an errand answers `in_doubt` for a task that went with its issuer's disk. Waiting tasks now reach every member, so half of the varied audits met that. | It is excused only for a task that never ran, went with that disk, and is for a member of one of that issuer's waiting tasks. **This is looser,** and the doubt is needless, so it stays in the known issues. |

## A second reading of the three tables above

A model that wrote none of these changes read them at e68842c5. It built nothing. The rows' verdicts stand, except for these.

| row | verdict |
| --- | --- |
| `an_only_copy…`, `a_posts_own_sensors…`, `a_carrier_meets_a_score…` | **Looser.** Nothing now demands that sensors hold back their own talk or leave a carrier alone, and a pass over sensors with no route has other limits. |
| `test_mixed_radios.py` | **Looser,** by design: modems no longer meet an earlier release. |
| "The test of a cancelled file has moved" | **Looser.** In the new one the member has not read the file. Only a script plays the old case, with the task still at the post. |
| Seed 10500100534 | **Looser** than the row says. At 4f03e473, "a spare is never dropped" showed at 1 timing of 20 on contention, at 2 on 0.6.0, and at 9 on rounds. The seed failed at 15, 19 and 20. |
| "delivered, and skipped" | Rightly changed, and a little looser: the one `skipped` may now come at any later time. |
| "in doubt, with no disk lost" | Looser, as it says. The excuse also has no end in time, and does not ask whether the errand had reached the device. |

The tables leave out these changes.

| change | verdict |
| --- | --- |
| In `modems/security.rs`, the rounds' tests replace contention's. | **Looser:** a banned node's replacement has 60 s to meet where it had 10, and half as many datagrams are damaged. Stricter in that records flow meanwhile. |
| `a_gap_that_is_never_filled…` went with the old engine. | **Not played on rounds.** The nearest test loses frames for at most 120 steps, and then lets all through. The other deleted unit tests have successors, or pinned its back-off. |
| Seed 5000901299 is played at ten timings, but only saturation is checked. | Stricter for that, and **looser** for every other promise. |
| `the_end_of_its_lifetime_does_as_well…` now holds a task that never had a file. | **Looser:** with a file, only the member's answer ends a cancelled task. |
| `test_a_task_that_was_shown_as_expired…` no longer waits for `in_doubt`. | It still demands that the task does not run, but no longer checks its state. |
| The audit's upgrade no longer adds a joint key. | Right for a fleet of 0.6.0, which has one. The audit no longer plays that step under load. |
| The console's tests expect other words. `test_drivers.py` states no jitter. The open bug of revoked keys now concerns only a post's. | As strict, or stricter. |

**Expected failures that are new, or that held only for rounds.** Each cell gives the timings that fail, at 4f03e473 or on 0.6.0.

| case | contention | 0.6.0 | rounds | a regression? |
| --- | --- | --- | --- | --- |
| 5040001846 | 0 of 20 | 0 of 10 | 6 of 20 | **Yes.** |
| 10000000404, which `test_search.py` lets fail at 7 timings of 20 | 0 of 20 | | 5 of 20 | **Yes.** |
| `radios::nor_is_it_ever_for_long`, rebuilt as a case for `sim --replay` | 0 of 400 | | 6 of 400 | **Yes.** A later fix took the test from 11 seeds of 200 to 7. |
| 5030001332 | 0 of 60 | 0 of 10 | 1 of 60 | Perhaps. It is too rare to tell. |
| 5010000680 | 12 of 20 | | 1 of 20 | No. |
| 11000702264 | 15 of 19 | 8 of 10 | 14 of 19 | No. |
| 11000700424 | 17 of 19 | 9 of 10 | 18 of 19 | No. |
| 5040002871 | 18 of 19 | 10 of 10 | 19 of 19 | No. |
| 5311000794 and 8311000184 | all | all | all | No. |
| `busy.py` 51 and 66, at one timing | both collapse | | expected to | No. |

## After the second reading of 0.7.0

| check | change |
| --- | --- |
| `keys/restored-disk-drops-waiting-tasks.py` | It failed once, at a load of 190. It restored the post as soon as the truck had any copy, which was enough while the post's folder held the task. A waiting task now has a second copy like any other, so the script waits for both. That the task's copy was missing is inferred, not seen. **The product's promise is weaker:** the folder no longer stands in for that copy. |
| 5040001846, the twenty timings of 10000000404, and `radios::nor_is_it_ever_for_long` | They fail on rounds at 6 of 20, 5 of 20 and 7 of 200, and never did on contention. So they are regressions, and are no longer expected to fail. They are unmended, and the known issues describe them. 10000000404 must still pass at its own timing. |

## In 0.8.0

| check | change |
| --- | --- |
| Seed 10000000404 had to pass at its own timing. | It passed by luck: 13 of its 120 timings fail on 0.7.0, and 13 with doubts reported after asking, its own now among them. The seed is listed, and `test_slow_questions_clear_a_doubt_at_most_timings` demands that at most 13 fail. **Looser** at that timing, and by one symptom: two of the 13 now leave messages on air. Stricter at the other 119, which no test played. |
| 5040001846, 5060000805, 5060002190, 5060003345, 5060004249, 5060007957, `radios::nor_is_it_ever_for_long` and the LoRa camp of 12 | They are played again, or for the first time, and are expected to fail. |
| Four tests of the MQTT bridge raised an alert, had no consumer of alarms, and ended by demanding no fault. | An alarm that reaches nobody for 30 s is now a fault. Each calls `acknowledge_alerts` first, and still demands no fault. |
| Two tests in `ports.rs` demanded that a store full of readings refuses a service's alert. | That kept a fire from the post that pages. They demand it of a service's file now, that its alert passes, and that its alerts still stop before the application's do. **A second reader, a model, finds both changes sound.** It read them and `room.rs`, and planted no fault. The old tests demanded the bug. The first still demands `StoreFull`, and room for the application's alert after that. The second demands each message once, and the alert sooner. They demand less in one way: no test now has a destination refuse a service's alert, and take it later. |

### The checks of doubts and restores, read by a second reader, a model

| check | verdict |
| --- | --- |
| `test_slow_questions_clear_a_doubt_at_most_timings`, in place of seed 10000000404's own timing | **Stricter on the whole, and looser by one symptom.** The reader played all 120 timings. 0.7.0 fails at 13, each with a doubt that stays. The code of the day fails at 12: 8 with that doubt, and 4 with "messages still on air", which 0.7.0 shows at none. The one of those that was traced is a late control message at 1%, and no loop. The test adds both kinds up, so it would let all 13 be of the new kind. The seed's own timing passes again, and nothing demands that. |
| `test_season.py`: after a restore, over 100 messages are `in_doubt` and none is unread, where over 100 were unread | **As exact, but of a weaker product.** It still shows that the messages survive, and it now also fails if one would be served unasked. It no longer shows that they can be delivered, since it settles none. On real processes a record settled 100,000 such messages, and 5,559 in a full store, and each was served once. |
| `restored-post-runs-an-old-task-after-a-newer.py` accepts a named wait, where the finder's script demanded a skip | **Looser.** It is as strict about the order, and failed on 0.7.0 twice in two runs. But it passes where later tasks wait for an operator, which the original did not. **The claim is true of the device, and not of this script's post.** Without trusting clocks, the device cannot tell this history from one in which "land" came from an earlier lost disk, and there a skip would drop the newer task. But this script's backup is of a disk that had never been lost, so its post could tell, as [the design](backups-and-retirement.md#the-mark-of-a-backup) admits. The wait is thus a choice here, and no limit. It also costs the other history: on real processes, 0.7.0 ran that newer task at once, and it now waits to be cancelled. |

### The leaf's RAM under QEMU, read by a second reader, a model

| check | verdict |
| --- | --- |
| f5b7587e raises the QEMU firmware's RAM from 64 to 96 KiB, and its heap from 40 to 64 KiB. | **Looser, and the test did not need it.** Its one post takes 25 to 28 kB of heap and 19 kB of stack, and a backlog of 540 takes 32 kB of heap. The test would have missed a heap that doubled. It now demands 40 KiB of heap and 24 KiB for the rest again. |
| The manual asks for 88 KiB, where 0.7.0 said to allow 64 kB. | **A weaker promise, but a true one,** and the changelog says so. With twelve posts, the heap reached 48 to 57 kB on a 64-bit computer, and that of 0.7.0 reached 62 kB. A chip with 64 KiB no longer meets the manual. Nothing plays twelve posts on the firmware's own allocator. |

That reader also changed the following, which nobody else has read yet.

| check | change |
| --- | --- |
| `test_a_leaf_loses_and_repeats_nothing_through_its_own_resets_and_its_parents` waited 120 s for the last receipts. | It relied on its small store asking for them at once. Since f5b7587e that depends on the bytes in use and not on the pages, so the post may hold them for 130 s, and 3 of 5 runs failed. The messages still have 120 s. The receipts have 250 s more, which is **looser**. To count pages again would have changed the timing on air. |

### The checks of alarms, read by a second reader, a model

The reader compared the old and new checks, and planted no fault.

| check | verdict |
| --- | --- |
| The four tests of the bridge that call `acknowledge_alerts` | **As strict.** Every assertion stands. A broker that forbids the alarms' topic is still a fault after an acknowledgement. Only an alarm that it calls too large would now be hidden, and none of the four has such a limit. |
| `a_new_fire_waits_for_no_backlog_…`, in place of `one_that_is_always_refused…` | **Stricter.** It has 2,000 that fail where there was one, two kinds of failure and a restart, and it allows a second. |
| `each_fire_is_paged_under_one_id_…`, in place of `every_alert_reaches_each_outlet…` | **Stricter** about ids, bodies, faults and a second post. **Looser** in three ways: it has 30 seeds for 300, its last steps are a week apart where they were seconds, and a reminder then stands in for a first alarm. So the old test is back as `every_first_alarm_reaches_each_outlet_…`, which counts only first alarms, and passes. |
| The exemption `raised_again` in that test | **It loosens nothing that 0.7.0 checked,** and the id and each post's bytes are still demanded. But it excuses a true fault: a post that tells another of an alert and crashes before its save gives the alert a second date. It also excuses that node at both posts until the run ends. The known issues now describe the fault. |

### The checks of retries and cancellations, read by a second reader, a model

The reader compared the old and new checks, and planted no fault. The first three rows were undone with the refusal `overtaken`, so those checks are again as in 0.7.0.

| check | verdict |
| --- | --- |
| The nine tests in `bookings` and `records` that came to expect `overtaken` | **As strict.** Each kept its assertions on what ran and what was reported, and added the refusal. None cut the power just after it, which lost the promised report on real processes. |
| `tasks_that_are_retried_in_any_order…` | **Looser** in the one of its four ways that has power cuts. There, any order but the first no longer had to run all three tasks. |
| The audit's excuse for `overtaken` | **Looser** in that it took the issuer's word. The old excuse needed a lost disk and a later task that had run, and the new one would have passed a refusal with no newer task. Stricter in that it excused no accepted retry. |
| The search's check of cancellations' second copies | It replaces nothing, so it is **stricter than 0.7.0**. It has since become **looser** twice. b74c4716 skips every case that has a modem, even in the range from 12100000000, which does time messages' copies on modems. And where keys change, 125f8268 starts the 30 s for every source only once all keys are known. It also takes a cancellation that has left every disk for one that has arrived. Two tests in `modem_waits` now show the lateness on modems, and are expected to fail. |

### Further second readings, by models that did not write the changes

| check | verdict |
| --- | --- |
| The firmware test's longer wait for receipts | **Looser,** and changed after it had failed. The wait is the documented time for which a post may hold a receipt, and the messages keep their limit. Nothing now demands that a leaf with a small store gets its receipts at once. |
| The tests in the daemon's `audience.rs` | As strict. The old assertions stand, and the cap of 256 now binds only strangers. Nothing there tests the total cap. |
| Seed 5000000349 is listed. | **Looser** at its own timing, which passed on 0.7.0. It fails at 18 of 60 timings, against 21 on 0.7.0, with the same five symptoms. |
