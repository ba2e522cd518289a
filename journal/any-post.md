# A message for any post

## The problem

A post burnt, and a cut-off sensor's `best_post` went on choosing it. Forty readings and a fire alert reached the next post's disk and expired there, because a flow's destination is sealed into
its pieces, its key and its receipts. The message had to reach some post under one id, also with its source burnt, for no more air than one address.

## Options

Only the last was built. The sizes of the others are arithmetic, and were not measured.

| option | why not |
| --- | --- |
| The source sends it again to another post after a wait. | It needs a living source, and the id changes. |
| Keep the first choice as the destination, with a flag that lets any post take the message. | Routes, holds and copies all go by the destination, so each would need the flag too. A query names a flow of which its hearer may hold no piece, and so could not see the flag. |
| Wrap the flow's key for each post, as a pattern travels. | With twelve posts that is over 200 bytes for each flow in each meeting, against a reading of 17. A post that is added later could not read it. Any post could forge for the others all the same. |
| Sign each piece, so that no post can forge. | It adds 48 bytes to each reading, and still needs a shared key to encrypt. |
| **Destination 0, which every post ends, with a joint key that is certified as node 0.** | A captured post can read, forge and sign for these messages until the key is rotated. |

Certifying the key as a node gave announcements, rotation, resealing and the quarantine for nothing. It also lets a relay of 0.4.0 check the receipts, since it takes node 0 for a device.
The certificate's role is `truck`: with `post`, an old sensor would count node 0 among its posts. The price is that a revoked post could have come back as node 0, so links refuse that number, and so do seals on anything but these messages.

Every number from 1 to 4,294,967,295 can be a node's, and the largest takes five bytes. So 0 had to stop meaning `best_post`, and an envelope's `to` became an enum.

## Routes

A gradient for node 0 would cost every fleet air. Following the nearest post's gradient costs none, but changes of under a quarter are not advertised. A test shows two neighbours that each take the other's post for nearer, for good.
So a node that is brought back a piece which it has passed on advertises its exact costs, as CTP and RPL check routes by their traffic. The present post keeps an advantage of half its first hop; a whole hop would allow loops.

## Reports

Receipts are signed with the joint key and name no post, so they are no longer than before. That makes their `expired` useless to the source, which instead asks each post with the usual `Close`. Each answer comes under the post's own key.
Nothing new is stored: after a restart the source asks again. An awaited message holds the flow's floor down, so one silent post must not hold it for ever. After a week it is `in_doubt`.
Letting the floor pass it sooner would have let a post forget the outcome before it was asked.

## Files

Parts of one file at two posts are of no use. So a holder takes back the parts that went another way than its route now does, and a second disk counts only with the whole message.
The first search left a part on a post for good in 7 of 1,500 seeds. A post now asks the others about a part that has stopped growing, and 12,000 seeds since have shown none.

## A wrong guess

To clear those parts I first also passed every notice to every post that had had the pieces. But a notice that came by another way then went back to the post that signed it.
On `lora-valley` that took up to 2.6% more air (seeds 40,001 to 40,005), which I would have put down to chance, had it not been on the same side each time. A trace of both runs showed the first record that differed.
Without that rule, the two runs of seed 40,005 agree in all 30,000 lines of their traces.

## Figures

Each workload was played as it is, and with its readings and files for `any_post`. The rows marked * are from before that last change.

| workload, seed | posts | MB, to one | MB, to any | readings delivered | handed to a second post too |
| --- | --- | --- | --- | --- | --- |
| `lora-valley`, 40,001 to 40,004 | 1 | 0.97 to 1.10 | the same | the same | 0 |
| `flap`, 40,001 | 1 | 52.43 | 52.43 | the same | 0 |
| `staging`, 40,001 | 1 | 1.79 | 1.79 | the same | 0 |
| `valley`, 40,001 to 40,005 * | 2 | 3.55, 10.05, 3.41, 7.99, 5.86 | 3.50, 4.50, 3.42, 8.64, 5.46 | the same | 0 |
| `demo.toml`, 40,001 * | 1 | 6.54 | 6.70 | the same | 0 |
| `patrols.toml`, 40,001 * | 2 | 179.6 | 181.1 | the same | 18% |
| `chaos`, 40,001 * | 3 | 70.2 | 64.9 | 12,226 and 12,272 | 2% |
| `chaos`, 40,002 | 3 | 95.0 | 75.0 | 11,327 and 12,014 | 2% |

Ten real nodes took 11,825 readings, alerts and files while the nearest post burnt with 20 s of them unread, a source burnt 45 s later, and two nodes lost power. Each reached a post.
When that post and a source in its earshot burnt in the same instant, 1,028 messages were lost: those two disks were their only two. That is the documented limit for any address.

Of 6,000 seeds from 8,000,040,001, 7 fail. Five of the shrunk cases fail in the same way with numbered addresses: three late second copies on modems under a duty cycle, and two sources that refuse readings for over 30 s.
The other two pass with them, and are of known kinds too: a modem that is busy for 9.2 of 10 s, and one more such refusal, of readings for a numbered node.

## Tests and rules of the checker that changed

- For a message for any post only: it may be delivered once at each post; `skipped` and lateness are judged at each post by itself; any post's lost disk excuses a doubt; a path to any post counts, but its 60 s begin again when a post stops or its application has been down;
  `expired` is due only once the whole mesh is joined, and not if a post has burnt. One rule is new: a live message that is on some disk must reach a post.
- Two tests of credentials' files now expect format 4 where they expected 3, and use 5 for the unknown format.
- With the taking back of parts, the asking about leftovers and the need for every post's word all removed, five of the scripted tests failed.

## What a second reading mended

Each of these had a test that failed first.

| fault | mend | what was turned down |
| --- | --- | --- |
| A post that its source had not heard of delivered a message, and the others' answers made it `expired`. | Answers name the posts that their senders know, and a later post's credentials carry its own announcement. | A new post could deliver nothing until an older one knew of it. That closes the last gap, but loses every message once the older posts have burnt. |
| A post showed `skipped` for what another had delivered, once the source's floor had passed it. | Such an entry is passed over. | |
| A message waited for good at a post that was unread or full. | The post says that it is stalled, and routes pass it over. It costs no air in fair weather. | A penalty in its advertised cost would swamp the routes' relative thresholds, and divert what is for its number. Tunnelling everything between posts would cross the sensors twice, in the urgent lane. |
| A source and the post beside it burnt, with the messages unread. | A post that signs for an unread message stops counting as the second disk. | Never counting it would add mirrors in fair weather wherever receipts are held back. |
| Parts of a file at different posts were never joined. | The smaller part goes to the larger in control messages, at a tenth of the air. | Stalling the post with the smaller part would divert all its traffic for one file. |
| When the last silent post was revoked, `in_doubt` still took a week. | The verdict is taken at each review, and not only on an answer. | |

A stalled post marks what it has passed on apart from custody, and offers it again only after five minutes. A relay of 0.4.0 hands the pieces straight back, and custody alone would have made that a tight loop.
At first a file took 40 s a hop to leave a stalled post, because each holder still believed that post's signature for it. Being handed the file again now ends that belief.

Seeds 8000042104 and 8000043594 shrink to faults that are not in these rules. In the first, a truck that relays a backlog of tasks over a modem also sends two files, and is busy for 9.2 s of 10.
In the second, a post refuses its own readings for another post's number, and the two small messages for any post only shift the timing.
