# A large message and a small destination

## The problem

A source keeps its copy. A node that owes a third of its cap, or has it stranded for a burnt post, could not take another
third. That was 20 of the 43 seeds that failed in 100,000.

| option | fault |
| --- | --- |
| Keep a third of the store for arrivals | A 128 kB sensor holds about half as many readings, for a task that may never come. A 64 KiB task still does not fit. |
| The source gives its copy to two mirrors | About half of the failing meshes had no two neighbours with room. |
| Raise the level for arrivals | Two thirds of the cap is 83% of what records can use, before overhead. It cures no stranded case. |
| **Pass the message through memory** | chosen: 256 KiB, only when the store has no room and a read is waiting |

The destination needs no durable copy: it signals no custody, and its inbox entry is durable without the body. After a
crash, the application's position either acknowledges the entry or it is withdrawn like a damaged one. Each piece in memory has a
one-byte record in the store, so that the rest of the node needs no second kind of record number.

**What I got wrong.** With no custody signal, the last relay holds the whole message, and a 128 kB relay stopped one piece
short (33929). It may now use the room that fills gaps, and the destination stores as much as fits (70942).

Relays now use memory too. At first that was only for tasks, since the hop before must hold all that is unsigned, which a small
one cannot do for a large file. But refusing the file [stalled it too](stalls-in-full-stores.md). With only the lowest piece let in, a 64 KiB task took over a minute, since nothing is signed for and the
giver's waits stay at 4 s. So the pieces behind it may take a third of the memory, and the front a second third. The last is
kept for a message that ends here.

## A source full of doubt

It keeps those messages, because the destination's is the only other disk. I had called that a conflict between two
requirements. It was not: the margin for reachable destinations was there, and messages in doubt were counted as proof that
the path was blocked. Then the idempotency keys of the trickle filled that margin (7800, after 89 messages), so they are
added to it.
