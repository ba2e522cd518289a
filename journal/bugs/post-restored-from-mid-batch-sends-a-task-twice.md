# A post that is restored from the middle of a batch sends a task twice (open)

**Found by** the author of [the tasks that a start sends](mqtt-tasks-are-accepted-and-skipped-after-a-crash.md), by reading, and shown by its tester. Both are models.

**How it shows.** The post is copied while an MQTT task waits for the broker. Another task overtakes that one, so the original books it again and gives it to a truck. The copy is restored, and sends it under the first booking. A drone that meets the copy before the truck runs it twice. One that has had the original's runs it once, and the copy reports the unused id `in_doubt`. Before that change the copy sent nothing, once the broker had its acknowledgement.

**Cause.** A start sends its booked tasks before the broker has said whether the folder is the latest.

**Why it stays.** No fix was tried. While the broker is down, a copy looks like a crash, so a start must send these tasks, let newer ones pass them, or hold up the newer ones. Taking the change back would again skip up to 64 tasks after a plain kill, which is far likelier. Asking a broker that is up, for a bounded time, would narrow the gap.

**Test.** `test_a_task_runs_once_though_its_post_is_restored_from_the_middle_of_its_batch[True]` is expected to fail.
