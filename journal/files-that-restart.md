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
