# Telling a crashed post from a copy of it

**Problem.** A post that starts is given again whatever its broker had no acknowledgement for. After a crash, a request whose key it does not know was never sent. After a restore, its original may have sent it.
Release 0.5.0 refused all of those as `in_doubt`, which was 575 of 600 tasks on mosquitto, and later tasks passed them. It knew repeats only by the broker's DUP flag.

A copy can be as fresh as a crash, so only a witness outside the folder can tell them apart, and the post must hear from that witness before it sends.

| option | outcome |
| --- | --- |
| The first fence: book, replace the marks, submit | [Undone](bugs/fresh-copy-of-a-post-sends-a-task-twice.md). Any other task for the device lapsed the booking during the wait, and 19 of 30 were refused. |
| Save requests in the folder, acknowledge them, and send once the broker has the acknowledgement | Not built. It needs no marks, but the reply no longer precedes the acknowledgement, so a replacement post cannot say what is in doubt. |
| A retained note of the keys that are about to be sent | Not built. It needs a topic that access lists do not allow today, and some brokers hang up on a forbidden publication. |
| The folder's inode and birth time | Not built. A snapshot of the disk keeps them. |
| **The fence, with a second way across it** | Chosen. |

## How it works

- Up to 64 requests that have come are booked, the folder is saved, and the marks are replaced. A folder whose marks the broker still has therefore knows all that was sent, and refuses nothing.
- A booking that lapsed meanwhile is not made again behind another wait, which could starve. Its key, and those of the rest of its batch, are saved as *unbooked*, the marks are replaced once more, and each is then
  booked and submitted at once. Orders always go that way, outside the orders' lock. A start refuses only such keys.
- A folder whose marks are gone follows the old rule. So does one whose broker refuses marks or says nothing of unsubscriptions.
- A broker that goes back gets old marks again, and could vouch for an old copy. A post that notices the going back leaves a *scar*, which that copy finds. Asking for the next scar also unmasks a broker that
  answers every unsubscription with success.
- A start that has doubts, and is given a request as new, connects once more. What comes as new a second time under the same packet id is a hidden repeat.

I first kept the old limit of two bookings for that last step. Another sender's tasks lapsed both during their syncs in three runs of nine, so a task or an order now gets up to 16.

## Costs

- Each batch waits for one round trip to the broker, or two if it is overtaken, and each order for one. A request that has come is not sent while the broker is silent.
- A crash turns up to 64 unused bookings into retries. If another task for the same device is accepted first after the restart, those can be reported `expired`. That was [mended later](bugs/mqtt-tasks-are-accepted-and-skipped-after-a-crash.md).

## Left open

A crash during the wait of an order, or of overtaken tasks, leaves just those `in_doubt`. Orders were [mended later](bugs/mqtt-order-is-refused-after-a-stop.md).

By reading, a copy that is made during the wait itself knows only a task's first booking. If that lapses, and the original sends the task and is lost before the broker has its acknowledgement, the copy sends it again.
Release 0.5.0 had the same gap, for the length of a sync.

## Tests that changed

| test | change, and why |
| --- | --- |
| `test_tasks_and_orders_that_have_come_wait_for_no_answer_from_the_broker` | It forbade any fence. Its successor demands what it stood for: with a local task during every wait, 200 tasks and an order are all accepted and run in order. |
| `test_an_acceptance_comes_though_the_broker_is_killed_while_the_node_is_accepting` | It cut the link as the order came, which now stops the order. It cuts as the order begins. |

## Later

The second way across the fence is gone, and no request is unbooked. An overtaken task is [booked again on an errand](bugs/post-restored-from-mid-batch-sends-a-task-twice.md), which also closes the gap that was left open above.
A request for a node that is stopping [stays with the broker](bugs/clean-restart-refuses-an-mqtt-task.md).
