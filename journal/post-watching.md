# The console watches, and does not read

**Problem.** A console needs the readings and the reports, but each log has one owner, and a read acknowledges. A
console that read them would take messages from the application and send receipts for them.

| option | outcome |
| --- | --- |
| The console is the application, and passes messages on | Not built. It needs a second durable inbox, and "delivered" would stop meaning that the application has it. |
| Overhear the application's reads in the daemon | 0.2.0. With no reader, or a dead one, a fire alert lay on the disk while the page said "None has come". What was overheard and not yet saved was lost in a crash. |
| Watch the logs, which keep what is acknowledged for a while | Chosen. The vantage is a row like any other, saved in the same commit as all that was learnt before it, so a crash only repeats work. |

The post still overhears alerts and reports, because a store that is short of room keeps nothing for watchers.

Nodes' rows were saved once a minute, to spare the disk. With a reading every 30 s that saved half the writes, and it would
have held the vantage back by a minute. Everything is now saved each second.

A first test killed the post within a second of its first start, and lost a reading: with no vantage saved, a watch
begins after what is acknowledged. The first vantage is now fetched and saved at once.

## Alerts

An alert with no position of its own takes its source's last fix from *before* it. The nearest fix in time was
considered: a drone that reports once a minute would then move the ring after the operator had seen it. An alert
overtakes readings, so a better fix can come late, and the post keeps each carrier's last 256.

The table is bounded by taking from the node that has the most. Taking the oldest, or the acknowledged, lets one
faulty sensor erase the history of the others.

An acknowledgement names the highest number that the operator has seen, so it cannot silence an alert that came
meanwhile. The page polls from a worker's timer, since browsers slow a hidden tab's own.

## Whom a task is for

0.2.0 had two notions of the recipient, the selection and the To field, and they could differ. There is now one: an
area writes its nodes' numbers into the field, and the button spells out what the field means.

## Bookings

Orders and MQTT publications are retried by callers that hold only a key, and a node's keys go with its disk. So the post
books each message, and saves the booking by key before it submits. That costs a sync of the post's folder for each
publication, and for each 128 members of an order.

## Age

"Heard" is arrival less the message's age. By arrival alone, a sensor that burnt an hour ago would turn green when a
drone brought its backlog.

## Positions

A `lat` and `lon` in a JSON reading, and nothing else. A new class, or a field in beacons, would change the wire for
nodes that never move, and a beacon reaches only neighbours. This way a fix is authenticated and aged like any reading,
and costs no message of its own. Applications with binary readings must send a JSON one now and then.

After 6 s of a simulated suspension (the process stopped, and its monotonic clock held back), 0.2.0 called a reading
0.4 s old. On the node's own clock it is 6.4 s old.

## The page

Dev build, Chromium without a GPU, a loaded machine. An alert reached the title in 0.7 to 1.7 s, and a stopped post
showed after 4.2 s (three tries each). With 4,162 named nodes the first view took 1.1 to 1.4 s and a redraw 13 to 17 ms.

## What it cost in 0.2.0

Release build, AMD EPYC, 32 cores shared with other work at a load of 25 to 60.

| | without | with |
| --- | --- | --- |
| An idle sensor's private memory, with the crate linked in and no `[post]` table (median of 20, twice) | 760 kB | 784 kB |
| A post's private memory with 4,162 members, without and with the table | 1.6 MB | 2.6 MB |
| 100,000 readings of 300 bytes from the inbox into `recv`, a second, without and with the table (three runs) | 100,000 to 106,000 | 94,000 to 113,000 |

The aim for the first row was zero. Nothing is allocated, so the 24 kB is probably relocated pointers in a larger
binary; that was not confirmed. A second binary for posts would remove it.

With 4,162 members and 49,932 open tasks, the post has 42 MB, uses 2.4% of a core with one console open, and restarts
in 0.3 s. Chromium without a GPU shows the first view in 0.6 s and redraws the map in 24 ms.

## Each call, in 0.2.0

`cargo bench -p embermesh-post`, medians. The whole fleet has 49,932 tasks, all open, which is the most work.

| call, under `/v1/post/` | 36 nodes | 4,162 nodes | 4,162, at first |
| --- | --- | --- | --- |
| watching one reading with a position | 0.3 µs | 0.9 µs | |
| `/console/overview` | 0.03 ms | 2.0 ms | |
| `orders` | 0.03 ms | 0.42 ms | 39 ms |
| `tasks` | 0.27 ms | 0.37 ms | 2.7 ms |
| `tasks?state=` | 0.02 ms | 3.4 ms | 9 to 29 ms |
| `tasks?to=`; `tasks?order=` | 0.05; 0.13 ms | 3.4; 7.2 ms | |
| `tasks?max=10000` | 1.2 ms | 67 ms | |
| `orders/KEY` | 0.08 ms | 17 ms | |
| `groups`; `groups/NAME`; `nodes/NODE` | 0.02 ms | 0.02; 0.22; 0.02 ms | |
| `nodes.geojson` | 0.09 ms | 16 ms | |
| `PUT groups/NAME` | 0.27 ms | 2.9 ms | |
| send an order to all; cancel it | 3.0; 3.9 ms | 247; 236 ms | |

The worst was not the longest. An order goes in batches of 128, with the radios served between them. But the list of
orders held the node's thread for 39 ms, every two seconds, for each open console, looking up every member's task.
Counts are now kept as states change.

## Wrong guesses

- That `Trace` could be taken at its word. A test that killed a post found tasks `handed_on` that had never left it:
  recovery assumed that their copies were spent, and the trace read that as evidence. The post now moves a task on only
  when a neighbour has confirmed a copy, and remembers that itself.
- That the node's keys were enough to make an order safe to repeat. They last an hour, and a group can change between
  tries. So an order's members are synced before the first task, and its ids before the reply.

## A task's words, and an order's ids

The post saved a task's words just after the node had accepted it, so a kill in between left a task with no text. The node deletes the body on delivery, so
it cannot be asked later. Saving before the request would not do either: a call without a booking has no id yet. So the daemon shows the post the reply that is
waiting for the sync, and that sync waits, for 2 s at most, until the post has saved a *draft*. A draft is shown only once the node knows its task. It costs one more sync for each batch of tasks.

An order's bookings were in the post's folder, which a replacement lacks. Only the caller outlives the post, so it now fetches them first, and keeps them.
A member for which it has none is refused, since an id that the post chose by itself would be one that the caller never saw.
