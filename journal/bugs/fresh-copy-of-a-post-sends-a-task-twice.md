# A fresh copy of a post can send an MQTT task twice

Release 0.5.0 mends or replaces what follows: see [Only a consumer's word delivers](../mqtt-consumers-acknowledge.md).

- **Found by** the developer of [the earlier fix](restored-post-sends-a-task-twice.md), a model.
- **How it showed.** A running post was copied. Within 5 s it sent a task, and was lost before the broker had its acknowledgement. The copy was given
  the task again, and the drone ran it twice.
- **Cause.** The marks that tell a folder from its old copies are replaced by a timer.
- **Tried, and undone** (`experiments/mqtt-fence.patch`). A *fence* replaced the marks between booking a message and submitting it. A copy then either
  has the booking or lacks the marks, and the script passed. But it put a round trip into every task's way, and testers found four faults of plain use:
  [slow tasks](fence-sends-one-task-per-round-trip.md), [half a group tasked](cut-leaves-half-a-group-tasked.md),
  [a held-up console](silent-broker-holds-up-the-consoles-orders.md) and [refused tasks](mqtt-task-is-refused-as-lapsed.md). The first three were
  mended. The last comes from the wait itself, and is worse than this bug.
- **Why nothing cheaper works.** A post that sends without an answer from the broker leaves a copy no way to tell itself from a folder that crashed just
  before. So it must wait, or refuse the broker's repeats after every crash. Waiting before the booking has the same choice for a crash during the wait.
- **What avoids it.** A publisher that gives a `booking`, or a copy that is made while the post is stopped.
- **Test.** `tests/bugs/scripts/connectors/fresh-copy-of-a-post-sends-a-task-twice.py`, expected to fail.
