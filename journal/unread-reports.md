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
