# A file should not start again when its route changes

## The problem

A count of every piece received, by whether its destination already had it, showed 260 of fire-day 42's 921 MB to be such pieces
of files. On a half-size fleet-day it was 150 of 3,696.

A notice comes only for a whole message. When a drone's first hop changed, which is every 10 to 30 s, it took up all that it had
handed to the old one. The post answered its question with a go-ahead even for pieces that it had, so the file began again from
its first piece, as far as the place where the new path joined the old. The flap workload never showed this, because it has only one path.

## Options

| option | |
| --- | --- |
| An unsigned "have" in the go-ahead | Cheapest. But a relay with a small store must be able to give up custody of those pieces, or they block the rest of the file, and that needs the destination's word. Not built. |
| Relays answer from a word that they have kept | A kept word is renewed each time that it is passed on, and could outlive the disk that it speaks of. Not built. |
| **The destination signs for what it has synced** | The record existed, for unread messages. It now also answers a question about a file. |

Holders believe it for 27 s and then ask again, so a destination that loses its disk delays the file by that much. With no route
they believe it for 10 minutes, and give carriers only the rest. A question that such a word has partly answered is asked again
and does not time out, since the rest is probably on its way by the old path.

| | pieces of files forwarded after they had arrived, MB | on air, MB |
| --- | --- | --- |
| fire-day 42 | 260, then 14 | 921, then 656 |
| half-size fleet-day 1 | 150, then 10 | 3,696, then 3,527 |

Files' mean wait over six seeds of fire-day fell from 255 to 237 s.

## A word that was believed for too long

In 2 of some 470 runs of the audit on seed 1, a file reached a post 92 and 96 s after its return on an old disk. Both times fall 8 to 16 s
after the post's second periodic word, which is the time that a probe takes to start. The records hold no trace of single pieces,
so the cause was worked out from that and then staged in the simulator, where it stalls the file too.

"Delays the file by that much" was wrong for a holder that had handed the pieces on. A relay that hears the word gives up custody
and may evict them, with no successor and without telling anyone. The source still counts on it, so its pieces do not become active
when the word lapses, and only a probe would show the break. But probes left out whatever had been signed for in the last 175 s.
A mirror that has not heard the word probes too, which hid this from the first version of the test.

| option | |
| --- | --- |
| A relay gives the pieces back when its own word lapses | It mends this one break, and needs a timer on a flow that holds nothing. Not built. |
| Every holder takes the pieces up again when the word lapses | Each would ask, all along the path, every 27 s. Not built. |
| **A file is probed as soon as the word has lapsed** | It finds any break within 43 s of the last word. On seed 1, flap is unchanged, and fire-day goes from 652.2 to 653.0 MB on air. |
