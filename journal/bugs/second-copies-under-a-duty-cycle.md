# Second copies that were late on modems

Four seeds of the search lost a message whose source burnt beside a neighbour, and a fifth never settled. Each was shrunk, and played at 20 timings.

| seed | cause | change | failing timings, before and after |
| --- | --- | --- | --- |
| 5000101592, 5000300194 | At 1%, a first start was given 1.3 to 1.6 s of airtime. | It is given 2.9 s, and earns 5% less at most. | 18 and 19; none |
| 5000401160 | The same, and repeats of frames that had arrived. | The gift left 2. Replies now list the frames that arrived. | 16; none |
| 5000102142 | Crossed offers invited each other for 90 s. Then each frame needed four datagrams in a row to survive 30% loss. | The node whose offer stands names it again, and frames go in bursts. The first alone did not mend it. | 1; none |
| 5000400683 | A relay with under 3 bytes a second passed on three hubs' summaries every 100 s. It also took each neighbour for deaf after 10 s, and mirrored its reading to all of them. | Summaries wait for free air, which left 3. The wait for a mirror's answer starts anew while the radio is short. | 12; none |

Only pausing that wait changed nothing, since the radio is briefly rich before each of its frames.

In 5000500249, replies spent airtime as fast as it was earned, so calls and readings never had a full frame in hand, and a queue held many copies of each query. Queuing a query once, saving one frame in six and
the longer wait for a mirror took it from 9 failing timings to 7, 6 and 3. Lookups and queries still fill such a mesh in the rest.

## What no design can do

The checker allows a second copy 30 s and twice its airtime, and takes no account of a duty cycle. At 1%, a radio has 36 s in an hour.

- A start that may have lost its disk cannot know what the last one sent. If it spent more than 1% of its own uptime, a crash loop would break the law. A handshake and a full frame take about 0.8 s on LoRa, so its first copy cannot leave in under 80 s.
- An hour can hold the savings, the earnings, and one more gift if a folder that never ran is put back. Those are 8%, 83.5% and 8% of the allowance. Each further second of gift, which must also be saved, costs 6.7% of what the radio can keep up for ever.
- A message that needs over 36 s, which is 20 kB on LoRa, is late under any split.

So the gift is a compromise, and a first message of more than about 2 s of airtime is still late at 1%. `tests/bugs/cases/file-outruns-a-duty-cycle.jsonl` keeps one.
