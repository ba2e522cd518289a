# Ids before messages

## The problem

[Marks](lost-keys.md) guessed which messages were retries, from a key, 2 KiB of the body and two ages. On three real nodes they guessed wrong
both ways. An application whose counter went with the disk had a new task reported `delivered` and never run. In the audit, 93 of 610 true retries arrived
twice. With no fault at all, a key was used for another body and got the first one's receipt, and a 256 KiB store forgot a key after 65 s.

## What an id must be

If a retry is the same pieces of the same flow, the ledger drops it with no clock and no byte on air. The options were in what is handed out. These were reasoned through, and only the last was built.

| option | verdict |
| --- | --- |
| A random id from the application, sent with each message | Marks again: 8 bytes a reading, and a cache at the destination. |
| Blocks of blank ids, by size class | After a lost disk nobody can tell that an id has been put on another body. The ledger drops it, and the report says `delivered`. A longer body would overlap its neighbour's pieces. Each unused block is a hole. |
| The retry gets a new id and names the old one | Exact, but it keeps two ids with one fate, which was most of the code. |
| **An id for one message, bound to its length and SHA-256** | Chosen. It costs a call, and nothing on disk. The application holds the only state that the check needs. |

## Ids that are not used at once

The floor says that all below it is over, so it must not pass an id that can still be used. But until it does, that id is a hole in the destination's
ledger, and a small ledger takes 400. So a booking that has been passed lapses after an hour, a flow may have 256 holes, and a full store refuses at booking, where a refusal leaves no hole.
That takes two sets for each flow of this start, `unused` and `lapsed`. None that existed could serve, since the others hold only pieces that were written.

A device takes a flow's tasks by number, and room is kept for the lowest. So a task lapses the unused ids below it at once, and the client books again.

## Ids that a later start uses

An old disk looks like a restart, so a later start never knows that an id is unused. It sends the message with floor 0, never expires it on its own word, and seals a `Retry` into it:

- The start that accepted it. Ordering it by its flow's start would have made a lost start current again, and let that start's other tasks run after newer ones.
- How long ago it was booked. Its stamp is fresh, so a destination that had also lost its disk would otherwise deliver it again. I first meant to add this to
  the age, which would also stop a message that had expired at its source. But then a clock that jumped in a restart would withhold a message that had never been sent.

## What I got wrong

- A device can hold the first try while the issuer vouches for the retry. It then ran as a task of the lost start, and recorded the present start as earlier, which would have skipped every later task. A voucher now names each retry's start.
- Seed 7800: a full source refused booked readings, and restarted. They became retries from before their destination's loss, and went into doubt for nothing. The application
  knew that they had been refused, so it can now say `first_try`, and is told to book again. Dropping a booking at each refusal would have left a hole for every message.
- Keys had been raising the level of a full store's trickle by accident, through an overestimate of their size. With no keys, seed 777204 stalled. The allowance is now explicit.

- An issuer gives up a retry from before its loss if it has tasked that device since, but it knew that only in memory. After a restart the old task ran after the new one.
  It now writes one note for each device and start. No note could serve: the lineage names starts but not devices, and using it would have skipped other devices' tasks.
  A second lost disk still hid the newer task, so [one rule at the device](place-of-a-retry.md) replaced that note.

## Keys

A key keeps 8 bytes of its body's hash, and none makes way for another. A store that cannot keep an hour's refuses, which is why the clients send no key unless asked.
Memory holds only the note that has each key, and a repeat reads that note.

Stranded tasks left room for only 70 keys in a 128 kB store, so keyed readings to a reachable node were then refused. Small tasks now leave 10 KiB for keys.

## Gaps that nothing closed

Of 40,000 readings with two lifetimes, every other one expired at its source. Only 16,384 of the other 20,000 arrived, because each was a range of its own in the ledger, which takes no more.
The floor closes such gaps, but a piece carries the floor of when it was sealed, and a flow of an earlier start never has another piece. So a source that hears a notice with 64 ranges
below its floor now sends the floor as a control message. `Close` could not serve: it would add each gap to the ledger as a range of its own. Sealing each piece afresh would not reach the copies that relays hold.

## Expired, and then submitted again

A message expired without leaving its source, the application read that, the node restarted, and the application submitted it again. It was delivered,
since its destination had never heard of it. I had called that unavoidable, thinking of one note for each message.

| option | fault |
| --- | --- |
| Ask the destination about every such message | A note each, for a backlog of 288,000, and no `expired` without a path. |
| Count the lifetime from the booking | A wall clock would end a message that was never sent. |
| **One note for each flow, kept 31 days** | It goes with the disk. |

The note (`Unsent`) has the last eight ranges and a number below which any piece may be one. A retry in a range is a repeat. One below the number is cancelled
at once, so its destination says how it ended. A store keeps one note for each 8 KiB, and beyond that asks the destination, as for a message that has left.
No note that existed could serve: reports go when they are read, and `Awaited` is one for each message.
