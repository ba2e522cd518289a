# A doubt is not final

## The problem

A notice that said `in_doubt` was treated like one that said `delivered`. Keepers stopped sending until they restarted, and
relays repeated the notice for as long as they had it. So a destination that lost a second disk never got the message, and a
mirror never heard how a doubt was settled. At the end of `--seed 6 --rounds 3`, five or six of the audit's nodes still
held files, and its check had an excuse for mirrors.

## Options

| option | fault |
| --- | --- |
| The source passes the settlement on | It misses a mirror that is out of earshot, and does nothing for a second loss. |
| Notices name the disk that signed them | Somebody must still fetch the newer notice, and disks have no order. |
| Send the pieces again on a timer | A doubt can last for days, and the air would never go quiet. |
| Ask at a steady minute | About 19 kB/s at a post with the whole fleet in doubt (computed), beside 42 kB/s of readings. |
| **Ask at doubling waits, and afresh when a route appears** | chosen |

The question is the one that holders already ask before they forward. A notice answers it if the doubt stands or is settled, and
a go-ahead if the destination knows nothing. A relay repeats a doubt only while it has no route, and for an hour. Across
gaps, where no question can go, the pieces are sent again after two.

My first version asked only when it happened to have a route. Nothing keeps a route to a device that sends nothing, so its
test failed for a drone. Pieces in doubt now join the roll calls, as spares do.

The exhaustive check with two upsets then found a signal sent before its sync. A relay dropped a piece on word of a doubt, took it
again, and the signal that had waited for the first copy vouched for the second. Until then a relay never took such a piece twice.

## Part of a delivered file

I took this for the same fault, but it has a cause of its own, which the simulator shows with three nodes. A holder that
missed the receipt starts to send a file to the replaced post. It then hears the old disk's notice from behind, and drops
the rest. Notices were never passed to their own destination, so the post kept the beginning. Such a notice is now passed on
if it stops a message of several pieces, and the post drops what is not whole.

A new seed (`--seed 24 --rounds 3`) then failed in a third way. The copy of a post's disk had part of a file, the rest arrived, and
the post returned on the copy. Nobody held the file any more, so no notice moved. The source cannot say what became of a flow of
which it holds nothing, so a destination that finds its disk old now drops what is unfinished on it. That costs a second transfer at most,
as an empty disk would.
