# A small store stops taking messages

**Still open.** Each refusal is a true one and loses nothing. **Found by** the fault search. All these stores have 128 kB, of which records may take 102.

| seeds, shrunk | what fills the store | why it stays |
| --- | --- | --- |
| 851003718, 850005851 | Its own readings of 30 days, which are in doubt at a wiped destination, and in the second a task for a burnt device. | They are accepted, alive and perhaps undelivered. To drop them would leave each on one disk, or on none where the destination had no room. A full source must refuse first. |
| 863009111, `mirrors-leave-no-room-for-a-large-task` | Copies that it owes, of readings for a burnt node. A task of 64 KiB does not fit beside them. | A burnt node looks like one that is away, and a node never evicts what it owes. It could hand them to a third node with room. That was not built. |
| 130030953, 863004705 | An hour's retry keys. | A key that is forgotten early makes a retry a second message. So any store has a rate of keys at which it must refuse. |

**What was tried.** `experiments/twice-the-room-for-keys.patch` lets keys take two thirds of the store. Seed 863004705 then passes, and 130030953 and 851003718 still fail.
It only moves the limit, and to beyond the 55% at which a node stops storing what it relays.
