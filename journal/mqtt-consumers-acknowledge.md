# Only a consumer's word delivers over MQTT

**Problem.** The bridge took the broker's acknowledgement for delivery. Mosquitto gives one for what a full queue drops, for what no subscriber may read, and for what it has not
saved (K1 to K4). Release 0.4.0 answered with copies, checkpoints and a replay, which bred a dozen `bug-*` files, and still could put no expiry on a publication (K5). VerneMQ never says
"no matching subscribers", so there every unheard alert was lost. Scripts on real processes showed each.

| option | outcome |
| --- | --- |
| More ways to ask the broker what it has | Not built. MQTT has no such question, and every trick is one broker's habit. |
| Acknowledgements as a setting (the trial) | Passes K1 to K5 when on. The default still loses, and both mechanisms stay. |
| **Acknowledgements as the only way** | Chosen. The node is the only queue. |

Reports and notices are acknowledged too, because without the copies a killed broker would lose them. A report is named by `id` and `outcome`: a late answer to `overdue` must not pass for an answer to `delivered`.

A part's acknowledgement names both its `offset` and its `end`. With the offset alone, the bridge had to remember how long each part was, and after a restart a late answer to a short part counted for a longer one.

## What each part gains

- **Acknowledgements on the bridge's one connection, at QoS 0.** The trial's second connection ends the first where the username stands for the client id. At QoS 1 they would queue behind a backlog of tasks, and could
  crowd tasks out of the post's queue. The price is that a cut loses some, which costs repeats.
- **Parts are acknowledged by `offset`, and each waits up to 1 s for the one before.** Without the wait, a 400 kB file on a link that is cut after every 60 kB did not end in 120 s, since nearly every acknowledgement
  died with its connection. With it, the file takes 20 to 27 s.
- **No repeats while a consumer works through earlier publications.** 500 readings at one a second take 500 publications.
- **An allowance of repeats for each topic.** An absent consumer costs 16 publications a topic in 10 s, whatever the backlog. First publications are never held back, so one message that nobody answers blocks only its line.
- **The record lists what is published and unanswered.** Without that, a lost disk made `expired` of an alert that a consumer had.
- **An unanswered message is closed by id when it ends.** Otherwise its `in_doubt` waited for the head of the inbox.
- **The first position is stored at once.** Without it, a disk lost before any acknowledgement left 1,001 of 1,001 messages in doubt.
- **0.4.0's copies are all published again** (`leftovers.rs`). Asking the broker for its marks would spare repeats, but it may have them only in memory.

## Costs

Dev builds, mosquitto and a Python consumer on loopback, a machine at a load of 20 to 50. The old build was timed once, and the new three times.

| backlog | 0.4.0 | now |
| --- | --- | --- |
| 20,000 readings of 300 bytes | 2.0 s | 3.3 to 6.0 s |
| 2,000 tasks of one issuer | 0.22 s | 0.6 to 0.75 s |

A consumer whose queue was lost is noticed within 10 s. A task that ends unanswered is `in_doubt` where it used to be `delivered`.

## A fresh copy of a post (K6)

A mark that is renewed every 5 s cannot tell a folder from a copy of its last 5 s, and [a fence costs too much](bugs/fresh-copy-of-a-post-sends-a-task-twice.md). So no folder is trusted: until a start has caught up, a
repeat with an unknown key is refused as `in_doubt`. After a plain crash that refuses what was in flight and not yet booked, up to the broker's window, and later tasks pass those. What this start has itself been given
first is exempt, since looking at the queue before a claim makes repeats of it. A broker that does not set DUP on a repeat, against the standard, defeats this. Marks remain only to notice a broker that has gone back.

That later requests pass those is neither a loss nor a wrong answer. The mesh's promises begin at acceptance. Such a request is not accepted, its publisher is told so under its key before the broker lets it go, and `in_doubt` is all that the post knows.
Any other refusal, such as `store_full`, is passed in the same way. Holding later requests until it is published again would stop all tasks for a publisher that reads no replies, and the repeat would queue behind them. It stays a known issue, since the fence would narrow it.

## Other brokers

| habit | what the bridge does now |
| --- | --- |
| No reason code 0x10 | It is only a hint, which lets a message end as `expired` and not `in_doubt`. |
| Hangs up on `$SYS` | It no longer subscribes there. |
| No answer to a needless unsubscription | A ping follows each, and its answer counts as "there was none". That errs towards repeats. |
| Username as client id, or only one id allowed | No clean start unless there was no session. A step under another id is given up after three failures, if the post's own id works. |
| Any other request unanswered | It shows after 10 s. The connection ends after 30 s if a later ping was answered, and otherwise after 120 s. |
| Certificates with no `subjectAltName` | Still refused, with the remedy in words. Accepting them would need a verifier of our own. |

rumqttd 0.20 carried alerts and tasks through a restart of the post. No test in the repository needs it.

## Wrong guesses

- I took an acknowledgement as progress through all that was published after the item's *first* publication. An acknowledged repeat then held back every other repeat for 2 s, and 3,000 lost readings took 25 s to return, where they now take 3 s.
- I cleared the list of what had been published whenever the inbox looked empty. A withheld task looks like that, and could later have been disclaimed as never published.
- I noted "subscribed for a claim" after subscribing. Where ids are one session, subscribing ends the work that would note it, so the bridge looped.
- While the node withholds a served task, each read gives another position. The bridge spun on that at some 2,000 syncs a second. It now waits after two empty pages.

## Tests that changed

The tests' consumer acknowledges, and the access lists in `test_mqtt_faults.py` allow `ack`.

| test | change, and why |
| --- | --- |
| `broker-loses-what-it-acknowledged.py`, `killed-broker-loses-a-task.py` | Deleted, since they wait for a receipt while the consumer is away. `test_mqtt_acks.py` has the same four faults. |
| `test_the_post_says_when_the_broker_drops_what_it_has_acknowledged` | Replaced by `test_what_a_full_queue_drops…`, which demands no loss as well as a warning. |
| `test_tasks_published_while_the_post_is_away…` | After its second kill it allows `in_doubt` refusals, and publishes those again. Each task must still run once, in the order of acceptance. |
| `test_a_broker_with_a_size_limit…` | Allows two identical repeats of parts, since mosquitto's hang-up can lose an acknowledgement. It allowed none. |
| `test_a_broker_does_not_hold_the_repeat…` | No longer expected to fail. It waits for the publication, not for a receipt. |
| those in `test_mqtt_rollback.py` that awaited receipts while the consumer was away | They await the publication instead. Later tasks of an issuer are then not yet published. |
| `test_a_broker_that_was_stopped_in_good_order…` | Now `test_what_a_consumer_has_acknowledged_is_not_published_again`, for a kill as well. |
| `test_a_task_that_was_cancelled_as_the_broker_took_it…`, `test_an_alert_whose_lifetime_is_over…` | They demanded a replay of what had been called `delivered`. They now demand `in_doubt`, and no late publication. |
| `test_a_task_that_expired_while_the_post_was_off…` | The task is now still in the node, and nothing timed the cut. It must be withheld, and its issuer cancels it. Its nodes have `battery_clock`, without which the live tasks are withheld too. |
| `test_a_kill_is_noticed_though…` (two) | They cut at the subscription to `ack`, or at any topic, since publications have no marks. |
| the unit tests of `copies.rs` and `checkpoints.rs` | Gone with their code. |

## What a second engineer found

- **A bare `id` hid a missing part.** A consumer that answered each part with its `id`, as `status` advised, missed one part of five, and the file was `delivered`. An early bare `id` cannot expose such a consumer,
  since one that had the whole file before a restart gives the same. So the rule is gone: a bare `id` acknowledges only what was published in one piece. A consumer that saves whole files acknowledges every offset at the end.
- **Messages that are never answered took all of a topic's repeats,** because the oldest went first. Behind 40 such alerts, one that the consumer had missed was not repeated in 100 s. While the allowance is short, items now take turns,
  and that alert comes in 10 s. The rate is the same, so behind 1,200 it takes over 12 minutes.
- **A new task passed 0.4.0's copies while their folder could not be opened,** as on a read-only disk, and the older tasks came after it. Tasks and reports now wait until the folder has been read, and `status` says how to give it up. Alerts and readings pass.
- **Held.** Behind 40,000 unanswered readings a new alert took at most 0.7 s and a new reading 4 s, the repeats were 50 in 20 s, and all drained in 10 s once the consumer answered. Ten unanswered files of 2 MB cost 2 MB/s on loopback.
  Stale, retained and foreign acknowledgements changed nothing. A claim was handed over under a stream of tasks where the username is the client id, and none was sent twice or left unanswered.
  A consumer that answers its own acknowledgements makes 12,000 a second, and an alert still took 0.2 s.
- **A crash cannot be told from a restore.** Take a copy, let the original send a task, and lose it before its acknowledgement leaves. Folder and broker are then exactly as after a crash at the moment of the copy. A clean stop is no better,
  since the stopped folder can be copied. Mosquitto 2.0.11 gives its whole backlog at once, so a restart 25 tasks into 600 refused the other 575.
- **Open.** What ends unanswered behind a page of 500 others gets its `in_doubt` only when they go, because the node takes an id for `delivered` unless it has shown that entry as skipped.
- **Open, from reading.** A late acknowledgement of a small part, from before a restart, counts for a larger part at the same offset.

## The late repeat behind many unanswered messages

`a_message_that_was_missed_is_repeated_in_time…` in `acks.rs` is expected to fail. The bridge cannot tell the one that was missed from the 1,200 that their consumer ignores. To repeat it in 30 s, it must repeat them all in that time, and an
absent consumer's backlog would then flood the broker. A free first repeat would help only a consumer that missed a message once. Neither was built.
