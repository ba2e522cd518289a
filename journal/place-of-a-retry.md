# A retried task has the place of its booking

## The problem

A retry ran in the place of the start that accepted it, unless its issuer saw that it had been overtaken. The issuer judged that from a note for each
device, the starts that an old disk had outdated, and whether the booking might be older than a loss. Each of the three failed:

- A second lost disk took the note, and the retry ran after a newer task. Two tests had come to demand that.
- After a lone reboot every age is a guess, so a booking from after the loss might be from before it. Live tasks were given up (seeds 40403286, 60004415, 71003004).
- An old disk has no trace of what it lost, which took two more special cases.

The issuer is the one party that has lost its memory. The device knows what it has run, and the application's booking outlives both.

## Options

These were reasoned through, and only the last was built. It ran a task twice.

| option | fault |
| --- | --- |
| Give up every retry after any loss | A replaced post could not retry an order, which is what bookings are for. |
| Number the starts, and put the number in the booking | An old disk uses a number again. |
| Always the place of the booking | After a mere power cut, one thread's new task would kill another's retry. |
| **The place of the booking, or else the issuer's word** | A round trip, for a retry behind a newer task. |

A task's booking now carries the names that the task itself would have: the starts before it. The device treats a retry like its first try. Where that would
skip it, it asks, as it does for any start that it cannot place. The issuer says yes only if its disk has lost nothing since the booking's start, for then it knows that no
earlier try is open. That takes one note, `Unbroken`. The lineage could not serve, since it also has names that were only heard. A start's first booking of a task waits for that sync.
`LatestTasks` and `is_overtaken` are gone, and no age has a say.

A retry is now skipped if both ends have lost their disks and the device has no record. A test had demanded that it run, but a history in which a newer task ran looks just the same.

## The wedge of audit seed 53

The device's folder showed it holding the *first try*, which listed two tasks that had gone with the issuer's disk and were on no other. The issuer vouched for the retry, so the first
try was not skipped, and waited for those two for their hour. New tasks listed the retry, and waited too. The new rule skips that one, but a first try that nothing has passed would wedge in the same way.

Giving a retry the 15 s of a task that has come back would have skipped live ones whenever two carriers raced. So the device looks instead at what the blocked task
waits for. Whatever the new task does not list, its issuer no longer has, and that is skipped after 15 s.

## A task damaged on its issuer's disk

Damage that is found while running leaves the index entry, so later tasks list the task. A restart rebuilt the index without it: they passed it, and with no mirror it was never reported.

| option | fault |
| --- | --- |
| Write tasks twice | A 64 KiB task would not fit the smallest store. |
| A note for each task | It must be erased wherever a piece is, which is many places. |
| **The index entry as a second record, removed with the first** | About 48 bytes a piece. |

The two are neighbours in the log, so one bad sector can take both. That is then a lost disk, and the issuer stops vouching for retries. Padding would not keep them apart, since compaction packs what survives.

## What stricter excuses found

The checker had excused a doubt after any fault at all. It now knows what each inbox put in a page, or held as it died with a page's commit under way. With that, and the open cases:

| seed | cause |
| --- | --- |
| 50023401, 1039402180 | A served task lost its entry, and was skipped. It became a doubt and kept its pieces, so its `skipped` entry was taken for one already passed. |
| 1070088106 | A served task was shown as skipped up to 2 s before its end. |
| 70056207 | The mark of what was served ran ahead on disk until some later commit. It is now synced when it is lowered. A death in that very commit still leaves a doubt, and is excused. |
| 70178091 | The same, where the commit that failed was to record the expiry. The checker had looked only at what the node held in memory. |
| 70000591 | A destination full of doubt refused new readings in one run with old ones, and each retry began with the oldest. The newest is now offered first. |
| 70028211 | A mirror brought a settled task back to an issuer that had lost nothing. Its 15 s cut short the device's minute. Leaving it unlisted failed a test in which the rollback does not show. |
| 70080540 | The source's exact age cleared a doubt only once the lifetime was over, and so never for a cancelled task. |
| 71039224 | Nothing cleared a reading that a loose age had put in doubt. The destination now asks its source, as for a task, for a minute and only if the reading may be newer than the loss. |

## What is left

Three searches of 100,000 seeds, from 70,000,000, failed on 102, 11 and 14 as these and other fixes came in. None of the last two ran a task out of turn or twice.
Most of the rest have 2,000 starts. These are in `experiments/open-cases/`:

| case | cause |
| --- | --- |
| `doubt-with-no-page` | Probably this: the mark of what was served is raised for a waiting read, though the first entry is too stale to be in a page. |
| `source-full-of-doubt`, `overdue-after-expired` | Not traced. |
| `retry-after-receipt` | The simulated application retries after it has read the receipt, and the restarted node then says `overdue`. Only a note for every start and flow would prevent that. |
| `doubt-from-a-wrong-clock` | A device restarts as its clock goes back a week, so it cannot show that its loss came before a task, which is skipped. Seeds 70176625, 70247805, 70281451 and 71419912 seem to be the same at the source. |

## Always the place of the booking (0.7.0)

The issuer's word was a guess. A restore to just before the first try looks like a restart, so the issuer said that no try was open, and the retry ran after a newer task (seed 1999504657).
A retry now never moves. If its device knows that a later start has run a task, no word of the issuer's lets it run.

**What failed.** At first no issuer vouched for any retry. In seed 730 the issuer lost power dozens of times and never its disk, so the booking could not name the start whose tasks had last run, and the retry waited for good.
The issuer now vouches if its disk shows no newer task for that device since the booking. That word only fills in for a device that cannot place the task, as it does for any task.

**Cost.** The fault in the table is now accepted: after a power cut, one thread's new task ends another's retry, which is truly reported `expired`.

A tester had four clients task one device on real processes, and killed the issuer 20 times. Of about 2,400 tasks none expired on 0.6.0, and 2 did now. With a device of 0.6.0 it was 6 of 2,700, and with an issuer of 0.6.0 it was 5.
Each of those was reported `expired` and never ran, and no task ran twice or out of turn.

**What stayed, by reading.** `Unbroken` also tells a device which tasks are over and which starts are later, and without it more tasks would wait. Without `Guessed`, every retry after a reboot would be of any age,
and so in doubt at any destination that has ever lost a disk. `Moved` is no longer written, but a stored one is honoured until its task has been read.

**Test.** `a_retry_does_not_run_after_a_newer_task_though_its_issuers_restore_left_no_trace`.

## Refusing an overtaken retry was tried, and undone

A node must not accept a live task and then skip it. These were reasoned through, and only the last was built.

| option | fault |
| --- | --- |
| Move the retry behind the newer task, as 0.6.0 did | After a restore that left no trace, it runs out of order again. Devices of 0.7.0 would still skip it. |
| Refuse it as `booking_lapsed`, so that clients book again by themselves | That says that it was never sent. After such a restore it would run twice. |
| Refuse it for now, ask the device, and then say `booking_lapsed` | It is safe and needs no new cause, but holds up the caller for as long as the device is away. A task that a lost disk had cancelled would run. |
| Refuse it, and send nothing | The caller never learns whether an earlier try ran. |
| Refuse it as `overtaken`, and ask the device as for a cancellation | A program that takes any refusal for "not accepted" sends it again, though it may have run. The cancellation also ends a first try that is waiting in its place. |

[The bug's entry](bugs/overtaken-retry-is-accepted-and-skipped.md) has the rest.
