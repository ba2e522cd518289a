# An only copy waits for airtime that goes elsewhere

**Found by** the fault search. A source at 1% burnt beside a neighbour, minutes after it had accepted a message.

| case | cause | fix | timings of 20 that fail, before and after |
| --- | --- | --- | --- |
| 8000050616 | A neighbour that was short of airtime declined, and saved up a full frame to poll or reply. | It invites unless it has something to pass on, and a reply waits only for its own airtime. | 15, 0 |
| 8000044968 | Beacons were two minutes apart, while the savings overflowed. | An only copy with no meeting beacons from plentiful savings. | 20, 0 |
| 5271000394 | The neighbour's answer to a beacon waited 40 s, with full savings. | It answers from them. | 20, 0 |
| 5271002042 | The source spent its savings on tries of a post that had left. | After three, tries of a silent peer must be earned. | 19, 0 |
| 40, 80 | The savings were small, and most were kept from the normal lane. | They are twice as large, and an only copy borrows from the reserve. | the one that was played, 0 |
| 1 | After a mirror burnt, 50 s to the probe and 70 s to its replacement added up. | The second counts the first. | 3, 0 |

**The tests** are those cases, in `promises/found.rs`. The first four are shrunk seeds.

**What is left.** The whole seeds 5031001564, 5271000394, 8000042760 and 8000044968 still fail at most timings, and 5271002042, 5000061687 and 8000050616 at a few.
All fall in the first five minutes after a start. [Duty cycles](../duty-cycles.md#spending-what-the-law-allows) has the arithmetic and the cost. Admission still ignores the duty cycle.

**A fault of the first fix.** A beacon that was planned for an only copy still went after the meeting had begun, and took 12 s of earnings. Case 5000020526 caught that.
