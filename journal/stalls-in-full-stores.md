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

## The price

A source that is full of stuck tasks refuses the next one sooner, from 82% of a 128 kB store. The checker demands that it be
taken, so 3624017 went from 6 timings of 40 to 17. In return the same source can still send to others. 2428092 went from 1 of 20
to 9: its source now holds 34 kB in doubt, and then has no room for a 64 KiB task. I did not find which change did that.
