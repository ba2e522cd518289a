# Stalls in full stores

## The problem

Eighteen seeds of the fault search were left over, nearly all with a 128 kB store. I played each with 40 timings (the same
case, with other seeds for the air and the nodes), shrank it, and printed what every store held at the end.

Such seeds are too rare to find by playing them all. But a case can be drawn without being played, so I kept only those with
a source that sends more than half its store, and a destination of long-lived traffic that loses its disk. That is one in
280. Of 2.7 million seeds, 9,609 were kept, and 22 of those failed after the first fixes below.

## What was wrong

| cause | cure | seed: failed of 40, before and after |
| --- | --- | --- |
| Each delivery from memory left a mark and freed nothing, until no delivery had room for its notes. | The marks have their room before they come. | 1092058: 39, 0. 1039978: 9, 0 |
| A key took 88 bytes and a mark over 100, so together up to 15% of the store. | They share notes, at 32 and 48. | 883421: 30, 0 |
| Stuck tasks took all but a few bytes of the room for a trickle. | Tasks that have had their margin leave 6 KiB, and room for keys. | 2176550: 40, 0. 277615: 40, 0. 8125757: 28, 0 |
| A destination that refused said nothing signed, so its relays were suspected and sent everything again, for ever. | It signs for what it refuses. | 2055798: 40, 0 |
| What it had no room to doubt filled the relays, and later readings waited behind that. | They overtake. | 3942406, 5033127, 6756420: 40, 0. 777204: 40, 5 |
| Only tasks could pass a full relay. | Files and trickles use its memory too. | 2052459: 26, 0. 6881997: 36, 0 |
| A full source took messages only for a destination with a route, and searched only for those that it held messages for. | A refusal starts a search. | 6700301: 40, 0 |
| A burst in doubt was stored before any of it was counted as in doubt. | Old readings count at once. | 3389975: 18, 0 |
| Between 68% and 94%, a relay took only the lowest piece of a task. | Its followers go through memory. | 550450: 32, 2 |
| A neighbour's notice from a lost disk put a task aside each time that it set out. | Word from off the route does not stop what is leaving. | 7147620: 10 of 10, 0 |

## Room to finish

| option | fault |
| --- | --- |
| Old marks make way when there is no room | A retry could be delivered twice. Time may be lost, but not a promise. |
| Set aside the keys' and marks' whole allowance, at their old size | 15% of a small store, and about 14% of one of 4 MB. |
| Notes borrow from the fifth of the cap that compaction has | One more reserve, which could itself be filled. |
| **A ceiling: the store, less one step, less the marks still to come** | chosen. With shared notes it is 7 kB of 102, and binds only in small stores. |

## Overtaking

| option | fault |
| --- | --- |
| Record the doubt and drop the body | The notice releases the relays and stops mirroring, so the message could be left on one disk. |
| Relays hand refused pieces back to the source | It changes custody for a gain in order only, and takes a signed word for each relayful. |
| The word gives the age of the loss, and holders work out the rest | A replayed word would hold up any piece. |
| **A refusal says how far the doubt reaches, and the giver tries its newest first** | chosen. It changes only the order of offers. If the newest is in doubt, all are, so one try settles it. |

My test for the signed refusal failed twice, and both times the node was at fault. A giver offered only the first window of its
backlog, again and again, so the destination never saw the rest. That was the same blockage with no relay at all.

## What failed

- Making a large trickle leave room for the next mended 6209731, and refused a task that would have passed (4523551). It is not done.
- Letting followers into the store up to 86% left 550450 late in 7 timings of 20. Through memory it was 0.
- Lowering the level of all tasks and alerts would have left a small sensor that is full of readings 2 kB for alerts.

## The price, and getting it back

| cause | cure | seed: failed of 40, before and after |
| --- | --- | --- |
| A source full of stuck tasks refused a small one from 82%, to keep the 6 KiB that is meant for such a message. | A small task leaves only one piece. | 3624017: 17, 0 |
| Between one 64 KiB task's receipt and the retry of the next, readings in doubt took the room for weeks. It was a race. | For 30 s after refusing a task, a node takes only as much doubt as leaves it room. | 2428092: 12, 0 |
| A trickle is 3% of the store, so one or two pieces to the round trip. | 16 more pieces of a flow may be in a relay's memory. | 5258060: 33, 0. 777204: 5, 0 |

Always leaving room for the largest task would end the race too, but a 128 kB device could then never list such a task as in doubt.

My first window counted only the pieces that could move. Each became blocked in turn and made way for the next, until 259 filled
the memory and nothing passed. Now all count.

550450 is rarer but not mended. Its failures in 300 timings:

| option | failed |
| --- | --- |
| No window for tasks | 22 |
| Refuse the later offers of a backlog once the first is cut short | 23, and 38 if runs are cut too |
| **A window of 16 pieces** | 5 with a limit on how far ahead they may be, 6 with the cut above. As built, 9 of 200. |
| A window of 32 | 18 |

## When a source may refuse

Fourteen seeds ended with a message refused for good. The design says that a full node refuses and never evicts, and that what
is in doubt is kept. So the question was whether these stores were full. Two were not, and are mended above. In most of the rest,
what the source had to keep and the message at the head of the queue came to 88% to over 100% of the room for records. The checker was wrong in three ways:

- It counted bodies only, with no heads, keys, marks or room to recover.
- It left out what the source holds in doubt as a destination.
- It took any loss of the source's disk to free a message, though an old disk may have it, or the new one may have accepted it.

It now does that sum from the workload and the reports. It also used to demand nothing for a message of over a quarter of the cap,
which is what was at the head of most of these queues. It now demands every one that fits.
