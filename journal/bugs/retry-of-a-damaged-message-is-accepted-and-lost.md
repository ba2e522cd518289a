# A retry of a damaged message was accepted, and lost

**Found by** the tester of the store, a model, on real processes.

**How it showed.** One page went bad at a sensor that was alone. Its application submitted all 60 readings again, and each was answered as a repeat. Five never arrived.

**Cause.** The outline that stands in for a damaged piece counted as the piece. A repeat never looked at its first try, and threw its own body away.

**Fix.** A repeat reads each piece of its first try, and writes those again that are unreadable or missing (`outbox/refill.rs`). That covers batches, uploads, and tasks and files for groups, and damage that nothing has noticed yet.

| choice | why |
| --- | --- |
| The piece keeps its outline's age and lifetime. | A fresh lifetime would let a task start after its issuer had said `overdue`. |
| An upload keeps the lost pieces in memory until its end. | Only then is its body known to be the same. Beyond 4 MiB it is refused as interrupted, and the next try mends more. |
| A task's list of earlier tasks is made again, and its times are moved back by the task's age. | They count from its acceptance, so the device would otherwise skip a live task. |

**A wrong guess.** I ordered a mended task among other starts by the lineage. But damage makes a disk count as old, which empties that list, so two mended tasks each waited for the other. Their stamps decide now.

**Tests.** `damage::lone_sources` in `promises`, and the seeds from 3,900,000,000.

**Cost.** A repeat reads its message from the disk. A mended reading no longer carries its node's health.

## What the search then found

Two pages can take a message and its outline, and leave its key. The retry was still called a repeat, in about one seed of 75. On a damaged store, a key whose message is unknown now counts as a booking of an earlier start, so the message goes again under its id.
That left 6 of 1,500, in which compaction had wiped out the damage before the retry. A note now says that the store has had damage.

Such a task gives way to a later one and is reported expired, as after a lost disk. A file for a group that has only a key, and has lost a member's outline too, is still not sent again. The key does not say whether it went as a stub.

A message that went again in this way was at first answered with `repeat: false`, which failed three of the search's first 500 cases with damage (`a_message_that_goes_again_under_its_key_is_still_called_a_repeat`).

**Still open.** In 4 of 3,000 seeds a message is lost though its retry was accepted (`every_retry_after_damage_arrives`). They are not shrunk. I guessed that the outline of a later piece kept the retry from writing that piece, but mending those first changed none of them.

**A second reader, a model, shrank them.** Each needs two bad pages and a restart. `store/retry-keeps-an-age-that-damage-made-unknown.py` shows such a loss on real processes when the log's first two pages go bad: 4 of 5 retries do not come, in five runs of five. Release 0.5.0 loses all 5, and bad second and third pages lose none.
The source calls them `overdue` long before their lifetime ends, and in seed 3920000564 the destination refuses the pieces as invalid. The likely cause, which no patch has yet confirmed, is that the damage takes the clock's notes of the earlier start. The pieces keep that start's stamp, their guessed age exceeds their lifetime, and `check_arrival` answers `NotYet` for good.

By reading alone: an upload or a group's message that goes again under its key is still answered with `repeat: false`. Only `submit` was mended.
