# A message is delivered twice when nothing is left that remembers it

**Still open.** In each case a history in which it must be delivered looks the same.

**Found by** the developers.

| case | the history that looks the same |
| --- | --- |
| The application is restored along with its node, or has no position after a restore. | Both were merely off since the copy was made. A neighbour may know better, but waiting for one after every restart would stop a lone device for good, and the one that knows may have gone. |
| A freshly enrolled folder is copied, and used again. | Its first start. This is the case above, with the copy made before anything was read. |
| The application's record is old. | It had nothing since. The record's `covers_s` is its own word. |
| A plain key is retried after its source lost its disk, or after its hour. | A new message under a key that was used long ago. The key never leaves the source, and a booking is the form that outlives its disk. |

The fifth case, a captured relay that understates an age, is in [security](../../docs/security.md). A sixth, [a clock that was behind](delivered-twice-on-a-clock-that-is-behind.md), is mended.
