# A post that was restored from the middle of a batch sent a task twice

**Found by** the author of [the tasks that a start sends](mqtt-tasks-are-accepted-and-skipped-after-a-crash.md), by reading, and shown by its tester. Both are models.

**How it showed.** The post was copied while an MQTT task waited for the broker. Another task overtook that one, so the original booked it again and gave it to a truck. The copy was restored, and sent it under the first booking. A drone that met the copy before the truck ran it twice.
Orders did the same, and so did a task whose connection to the broker ended during the wait, with nobody overtaking it.

**Cause.** One request could have two ids, and while the broker is down a copy looks like a crash.

**Fix.** The device decides. The folder keeps a task's first booking until the task is accepted. A task that a start sends, or that goes under any later booking, names the first as its *errand*, and a device runs one task on an errand. Devices of 0.5.0 know errands already.

That made the second round trip of an overtaken task needless, and it is gone. So is the refusal as `in_doubt` after a crash during that trip. A start now books an overtaken task again itself. A batch is booked in one call, so that a device's bookings lapse together and keep their order.

| other option | why not |
| --- | --- |
| Ask the broker first, for a bounded time | It leaves the bug whenever the broker is down. |
| Leave a gap below the bookings, for other senders | Every MQTT task would be a range of its own in lists, receipts and ledgers, and a plain backlog would be refused. |
| Send the booked task at once when another would overtake it | It could leave before the broker has the new marks, and any older copy would then send it again. |
| Derive the errand from the key | A key can be used again after an hour, and the new task would be barred for the first one's lifetime. |

**Tests.** In `tests/post/test_mqtt_rollback.py`: `test_a_task_runs_once_though_its_post_is_restored…`, of whose six cases four failed, `test_an_overtaken_task…` and `test_a_request_that_was_overtaken…`.

**Cost.** 12 bytes on such a task, and a note on its device. A plain task has neither. The folder has one more row for each task of a batch.

**Left, and [mended later](../errands-as-ranges.md).** If the node loses its disk just after a task was overtaken, nothing says that the booking had lapsed, and the device skips the retry. A new booking is no way out, since the first may have been sent with no errand. `test_a_task_that_was_overtaken_just_before…` is expected to fail.
By reading, a device bars the second task only for the first one's lifetime, which can end earlier by the length of the wait. And it forgets its errands with its disk.
