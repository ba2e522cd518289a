# A retry whose key was lost with the disk

## The problem

A node syncs a message and dies before it replies. It restarts and sends the message. Then it loses its disk, the
application retries, and there are two messages. The fault search showed this in 4 of 100,000 seeds (47324). I had written
it down as a limit.

## Options

| option | cost | verdict |
| --- | --- | --- |
| Hold recovered messages until the key is retried | none on air | If the reply did arrive, no retry comes. Any timeout leaves the hole: in seed 80901 the application is down for 12 s. |
| The reborn source asks its mirror | a round trip before accepting | A source must accept with no neighbour. |
| The application flags a retry | exact | It is right only for applications that know to. |
| Compare bodies at the destination | none on air | Two readings of "41 C" are two messages. |
| A hash of the key on every message | 4 to 8 bytes on a budget of 24 a reading, of which 22 are spent; a note for each delivery | too dear for readings |
| **A mark on every keyed message but small readings, and on those at either side of a restart** | nothing in a steady backlog | chosen |

Only the last commit before a crash can have had its reply die with the node, and none of it has left, since the reply
goes first. So a start seals those readings again with a mark. A start also marks its first 64 keyed messages in each
flow, because an old disk looks like a restart. The mark covers the first 2 KiB of the body: an application that was
lost with the disk may count its keys from 1 again, and a false match would lose a message silently. For the same reason
a match needs two different epochs, and ages within 55 minutes.

## What the first version missed

Delivering once was the easy half. The retry can also *fail* to arrive, and then `expired` is false. So a possible retry
never expires at its source, and the question about it carries its mark. I thought that enough. A search in which every
case had a crash just after a submit and then a lost disk found a third way, in 3 of 30,000 seeds: a later task lists
the retry, and the device skips it at its deadline. Tasks now list the marks of such predecessors too.

The audit found a duplicate with no disk lost: a busy 128 kB node crowded a key out in 5 s. Keys of the last minute now stay,
and the store's own levels refuse when they fill it.

## What cannot be closed

**Both disks.** Let the first try be delivered, and then both nodes lose their disks. Compare a run in which the crash
came just before the sync. Both nodes are in the same state in the two runs, and get the same retry. It must be
delivered in the second, so it is in the first. The aimed search fails 4 of 40,000 seeds so, and drill 1000030521 is another.
The checker does not excuse it.

**Small readings whose reply is lost after the node has sent it.** The node cannot know which those are, so the
destination would need a mark for every reading of the last hour: 480,000 for the fleet. That is possible, and I did not pay for it.
