# A second disk for unread reports

## The problem

A report was written once, at the source. When the source deleted the message and told its mirror, that report was the only trace, and
it went with the disk. The commander never heard that a task had expired.

## Options

| option | verdict |
| --- | --- |
| Destinations keep outcomes until the source has read them | Their ledgers grow for a source that never reads. A replaced post would have to ask 4,000 devices, and results are not in ledgers. |
| Keep the message and its mirror until its report is read | Bodies stay for a few bytes of news, the mirror comes only after 12 s, and results have no message. |
| A neighbour stores reports in notes of its own | Three new messages, to deposit, release and reclaim, and a new kind of state to bound. |
| **A neighbour sends them back as a message, which the node answers only once they are read** | chosen |

A source already keeps a message until its destination signs for it, and already sends it again to one that has lost its disk. So the neighbour
needs no new state, and the existing notice is the release. The cost is one timer, and each report on air twice, only if it is unread after 1 s.

The node signs what it lodges, or a captured neighbour could invent a receipt. It knows its own reports from a lost disk's by the log's
history, the same that serves watchers.

## Warnings

A final report or a result is true for ever. `overdue` is not: put back after the application has had `expired`, it would take that back. So
warnings travel apart. They are put back only into a log that this start found empty, once the application's position shows that it had
not read them, and not if the final report has come first.

A warning that an old disk must not repeat was filtered as it was read, by whether its message was still open. A watcher that looked a second after the owner
could so miss one. It is now decided once.

## Room

A lodging cost about 150 bytes and 14 more for each report, within a tenth of either store. The smallest filled that in a minute, and the rest stayed on one disk.
Reports are now lodged as ranges, and twelve small lodgings are joined into one, which keeps a report under 7 bytes. In its own log it takes 28 to 65. So the node's own
store fills first, and it refuses messages, while a neighbour of the same size has given under a quarter.

Refusing as soon as a report could not be lodged was the other way. It would stop every program that never reads reports, and messages that were already accepted would still make more.

The first test lost 26 of 1,318: a trickle of new messages could take the store to 94%, and lodging stops at 92%. It also restored 312 twice, from a joined lodging and its parts.

## A neighbour that says nothing

A full or paused neighbour drops a lodging in silence, and the next was tried after 30 s. The audit lost 22 s of a sensor's reports that way, beside a relay with room.
Up to four neighbours now get 4 s and four round trips each before the waits begin to double. A refusal on air would not have covered the paused one.
