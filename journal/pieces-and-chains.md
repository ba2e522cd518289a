# Pieces, and custody as a chain

## The problem

Four things had to be cheap at once: a 300-byte reading with at most 30 bytes of overhead a hop, a 256 MB file that
resumes through any neighbour, a heal of 192,000 readings without duplicates, and delivery within 30 s on a path that
changes while the message is on it. These choices were made on paper, before any code, so the numbers for the
rejected options are estimates.

## Files as runs of pieces

The starting design moved large messages as byte ranges, a second kind of range beside the flows' sequence numbers.
We cut every message into 2 KiB pieces that take consecutive numbers in its flow. Offers, custody, refusal, resumption
and eviction then have one implementation. The price is a seal on every piece (0.6% of a file), and that a device
needs each missing task's size in pieces to name it as skipped.

Measured: 322 bytes a reading a hop in a backlog, both directions; 1.11 bytes on air for each payload byte and hop
under flapping.

## Who resends

| option | why not |
| --- | --- |
| The source resends on a timer | In a heal it cannot tell a slow drain from a loss. Through one 2 Mbit/s link the drain takes 320 s, and any timer that keeps the 30 s promise fires ten times |
| Every holder re-offers every 12 s | A relay that has evicted its spare asks for the piece again, for ever |
| **The node before a break takes the piece up again** | chosen |

A relay keeps a spare and remembers its successor. While the successor is in earshot the piece is passive there. So a
connected chain has one active holder, and the only timer is the link's. An evicted spare leaves its range behind,
and is returned to the predecessor if the successor goes.

That also routes receipts for nothing: a notice goes to whichever neighbours have had to do with its ranges. If the
chain is broken, the next offer of the piece is answered with the notice.

Two nodes can hand each other the same piece at once, and each be released by the other's answer. Taking custody
therefore voids any hand-off under way, and answers carry a round number.

Measured: the heal storm takes 1.14 bytes for each payload byte and hop, mirrors included, because the first hop
already has the piece and becoming its mirror costs only an offer.

## What went wrong

- A copy was made passive while its giver was in earshot, so that a heal would not send both. Toward a post that is
  right, since the giver has every route that the taker has. Toward a device it is not: a task sat next to its
  destination for 360 s, behind a giver that had no route to it. It now applies only toward posts.
- We expected offers to stop stale copies at the first hop. They stop them only where a notice is known, which is
  near the post. On fire-day, readings forwarded on live routes came to 181 MB for 12.7 MB of payload. Sending a
  question to the destination first brought that to 111 MB, for 2 MB of questions and answers.

## Mirrors

A partner that has flown off looks like one that has burnt, so "either end mirrors anew after a silence" doubles the
copies at every parting. Each keeper has a budget instead, and gives its new mirror one less: at most 8 keepers for a
reading or a task, and 4 for a file. A partner that returns costs nothing. On fire-day mirrors cost 8 MB for
readings and 37 MB for 20 MB of photographs; a drone's mirror is soon out of earshot, and we found no safe way to
spend less.

A full source refuses, and never gives up its copy. It needs the message's record for its reports anyway.
