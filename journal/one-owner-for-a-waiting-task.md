# One owner for a waiting task

## The problem

In 0.5.0 the post's folder kept a task that waited for a file, and the post's clock timed it. The node knew nothing of it until it was sent. Testers (models) showed seven
faults on real processes that all follow from that. The folder can be restored alone, and the post's clock has one reading where an age needs two bounds.

## The options

| option | verdict |
| --- | --- |
| Mend each fault in the post. | Each mend copies something that the node has: bounded ages, a durable cancellation, knowledge of its own disk. Not built. |
| Give the task its id at once, and hold it at the device. | An id is a place in the order, so "evacuate" would wait behind firmware. Cancelling the file could not stop a task that had left. Not built. |
| The node stores, times and cancels it, with no id. | Chosen. |

## The design

The node has one note for the task and one for each member (`outbox/holds.rs`). One note for all would be rewritten whole at each receipt, and an order has up to 10,000 members.
A member's stage only moves forward. So the post can tell the node all that its folder knows, every second, and the answer is the later of the two. That one call serves a new
order, a restored folder, a restored disk and an order from 0.5.0.

The node sends only when the post says so, which it does after that call. A timer in the node was the first plan. But a restored disk could then send a task before the folder had told it of a cancellation.

A restored disk looks like a restart, so a task that was held through a restart may have been sent by a start that is lost. Only the member can tell:

- **It is sent.** It carries how long it was held, and its file's id. A member that has lost a disk within that time skips it in doubt, unless it first handed over the file after the loss.
- **It is stopped, or it expires on its way.** The node sends `CallOff`, and the member answers whether any task has had its turn on the errand. Until then the post does not show `expired`.
- **It is cancelled.** `CallOff` also bars the errand at the member, so the cancellation outlasts a restore of the whole post.

## What failed

The first version asked nobody. It showed a task that was stopped after a restart as `expired` only if its file expired, and otherwise as `unknown`. That was true, but it turned every
cancellation after a plain restart into a doubt for good, which the audit's check of orders rightly counts as no outcome. It also let a whole restore undo a cancellation. `CallOff` mends both.

Sending the task with the order's own stamp would have let the device time it. But ages also decide the order between an issuer's starts, so it gets a new stamp and what is surely left of its lifetime.

## What it costs

- The store has four new kinds of note, and there are two new control messages and one extension.
- A held order takes up to 160 bytes of the node's store for each member, and is refused if there is no room.
- Cancelling a held task sends each member a control message, as cancelling any task does. After a restart the member also answers.
- After a restart of the post, a cancelled task is `overdue` until its member answers. A member of 0.5.0 does not answer.
- A device keeps an errand's note for seven days longer.
- If the post has restarted, and a member loses its disk between reading the file and getting the task, the task is skipped in doubt although it never ran. The record knows only ids, so it cannot clear that.

## What stays open

An application that sends its own errands, forgets one, sends it again and cancels that before it arrives is told `expired`. A cancellation names no errand. A post's orders do not depend on that report.

Of 5,000 unused drills with files, from seed 1999500000, four fail:

- In 1999500320 and 1999504264, a whole post is restored seconds after a cancellation, before `CallOff` has reached the member. The task runs, after it was shown as `expired`.
  Showing `overdue` until every member has answered would make the state true, but the task would still run, and every plain cancellation would wait for the members.
- In 1999500987, the post refuses the task after dozens of starts that each last a second. It has probably lost track of its disk's starts.
- In 1999504657, a restored post's retry of a plain task runs after a newer one, which [0.7.0 mends](place-of-a-retry.md#always-the-place-of-the-booking-070).

Seed 1999711113 has no file, and is older than these changes. A plain order of 5 s expires unsent, the whole post is lost, and the operator repeats the order under its bookings. It runs.
No node and no booking has a trace of the report, so this is the same as a retry whose first try never reached the node, which must run. The manual says to stop retrying after a final report.

The first two entries have since been taken up: see [expired too soon](bugs/cancelled-held-task-is-shown-expired-too-soon.md) and [many starts](bugs/task-refused-after-a-file-that-took-many-starts.md).

## 0.7.0: it is an ordinary task after all

A pilot sent one sensor a `rollback` while its `install` was held. The rollback ran first, and the unwanted version won. That is the other face of "later tasks must pass it".

| option | verdict |
| --- | --- |
| Give it an id at once, in a flow of its own. | "Evacuate" passes it, but so does `rollback`. Not built. |
| A later task ends the held one. | No wrong action and no wait, but one routine task ends a rollout for every straggler, and all the machinery stays. Not built. |
| Send the held task only when a later one is accepted. | It keeps old members working, but needs both mechanisms for good. Not built. |
| **Give it an id at once, in its issuer's order, and let the device wait.** | Chosen. |

The mesh cannot tell `rollback` from "evacuate", so one of them must be wrong. A wait is named and can be cancelled, and an inversion is silent.

The task names its file, and for how long that may still come. The node takes that from the file's own stamp, so the device needs no word if the file expires at its source.
The device waits until the application has acknowledged the file, and not only until the file has an entry, since an entry can still be cancelled. The wait is in an odd extension, because 0.5.0 would run
the task at once and 0.6.0 would skip it. The task still names an errand: without one, a program that repeats its order at a replaced post would have it run twice.

**Gained.** The task has a booking and a second copy, and needs no round trip. Seed 1999824794, whose task was refused after hundreds of starts, passes. A member with a record
no longer skips it in doubt after four starts of the post. The post's list of starts, the questions about lost files and the following of receipts are gone.

**Lost.**

- Later tasks wait behind it.
- A cancellation can come too late, since the task no longer waits for the receipt. The state shown is true.
- A cancelled task of a revoked member stays `overdue`, like any task, until the member is retired.
- A member of 0.5.0 or 0.6.0 that lacks the file takes the task only once it is upgraded. That includes the tasks that the upgrade converts.

**Less was deleted than the review hoped.** A stored hold has no booking, may have been sent by a start that is lost, and may be timed only by a date. Converting it with true answers takes
its timing, its merging with the folder and its call-off. Devices are upgraded first, so they must still obey an old post's call-offs too. All that can go when stores of 0.6.0 need no longer open.

**What the drills found.** They now demand the order of these tasks too. A task whose file was in doubt waited in silence, and is now named. One whose file went with the post's disk was counted
as behind a missing task. Naming every lone waiting task was not built, since a slow rollout would list all its members as blocking.

**What the last check found.** A task ran although its file had expired, once the member had read four later stretches of files. The device took a file that its ledger had forgotten for a delivered one,
which was sound only while the post waited for the receipt. The guess is gone. The device now lists every file that it hands over from a post, and runs a task only on such evidence.
