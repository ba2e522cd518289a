# The link's own bytes

## The problem

Days of patrol spent 4 to 5.4 bytes on air for each payload byte and hop, against a target of 3. A count of every
datagram on fire-day seed 1 showed that the link's share was 112 of 574 MB, and why: of 4.8 million datagrams, only
0.27 million were full frames. The rest were a few dozen bytes each, so what mattered was the fixed cost of a datagram.

| kind | thousands, before | MB, before | thousands, after | MB, after |
| --- | --- | --- | --- | --- |
| bare acknowledgements | 1,293 | 34.0 | 885 | 11.0 |
| small urgent frames, nearly all gossip | 1,199 | 26.0 | 816 | 10.0 |
| beacons | 1,025 | 20.0 | 1,051 | 14.2 |
| small normal frames | 615 | 15.2 | 623 | 8.4 |
| full frames, grants and requests | 346 | 8.3 | 375 | 5.3 |
| probes | 328 | 6.3 | 380 | 3.9 |
| handshakes and greetings | 26 | 2.7 | 26 | 2.5 |
| all | 4,831 | 112.5 | 4,156 | 55.4 |

The new format alone gave 62.3 MB. The rest came with fewer searches, a change in routing. The aim of a third was missed.

## What was chosen

- **An 8-byte tag**, which saves 8 bytes on 3 million frames. Poly1305 and GHASH cannot simply be cut short: their
  bounds fall with the length of the frame, to about 2⁻³² at this size. CCM's does not, and CCM-8 is what 802.15.4 uses.
- **A one-byte frame number and a one-byte acknowledgement.** The acknowledgement is read upward from the last one, which
  is exact so long as one that was overtaken is ignored. It says "the last eight arrived" and not "all arrived", since the
  receiver cannot know that its reports of an older gap got through.
- **Acknowledging at leisure** when the sender says that nothing is urgent, so that it rides on the node's answer.
- **A 14-byte beacon**, with a 4-byte tag. A call proves nothing, so its tag only keeps noise out.

Nanoseconds to seal a frame, key set-up included, on an AMD EPYC:

| | 1 byte | 30 | 300 | 1,200 |
| --- | --- | --- | --- | --- |
| ChaCha20-Poly1305 (`ring`), as before | 189 | 198 | 269 | 590 |
| AES-CCM-8, `aes` 0.8 (chosen) | 116 | 131 | 394 | 1,292 |
| AES-CCM-8, `aes` 0.9 | 220 | 300 | 783 | 2,363 |
| ChaCha20, then keyed BLAKE3 | 257 | 262 | 760 | 2,735 |

## What was tried and dropped

On fire-day seed 1:

| | datagrams, thousands | link's MB |
| --- | --- | --- |
| the new format, with full acknowledgements of urgent frames | 4,740 | 67.0 |
| brief ones (chosen) | 4,722 | 62.3 |
| urgent frames at leisure too, for 0.5 s | 4,553 | 60.6 |
| the same, for 1.5 s | 4,348 | 58.3 |
| at leisure for 0.5 s, and urgent records held 30 ms for company | 4,439 | 59.4 |
| the same, held 150 ms | 4,433 | 59.4 |
| at leisure for 0.5 s, and normal records held 20 ms | 4,528 | 60.3 |

The guess was that holding small records would fill frames. It saved 2% of the link's bytes: records to one neighbour
come either in the same instant, and already share a frame, or seconds apart. Leisure for urgent frames would add half a
second to a task at every loss, for 0.3% of all bytes.

A 6-byte tag would save another 6 MB, and a beacon without the sender's name about 4. Each is 1% of all bytes, and
neither seemed worth its weaker bound or its extra round trip.

## Quicker discovery buys little

With carriers beaconing twice a second, readings' mean wait over the floor went from 1.184, 1.144 and 1.256 to 1.181,
1.142 and 1.249 on fire-day seeds 1 to 3. Tasks did no better, and the simulator took 6% longer. On slow-day seed 1 the
ratio stayed between 1.61 and 1.63 with that, with sensors beaconing every 8 s, with larger batches and with deeper
savings. Halving the link's bytes took it only from 1.68 to 1.63, so the link is not what bounds it.

## The simulator's time

The link is about 30% of `sim` on fleet-day: 8% AES, 3% BLAKE3 for beacons, some Diffie-Hellman, and the rest spread
thin, with no function above 2%. The change of cipher is no saving, since full frames cost what small ones gain. Only
fewer datagrams will make it much faster.

## What is left to cut

A later count, on seed 1 of each, in MB:

| | fire-day | copy-pressure |
| --- | --- | --- |
| headers and tags of frames with data | 21.5 | 5.2 |
| beacons | 14.2 | 1.3 |
| bare acknowledgements | 12.4 | 2.6 |
| repeats of lost frames | 9.9 | 1.1 |
| adverts, searches, roll calls and trails | 8.1 | 1.4 |
| in flight when a meeting ended | 3.9 | 1.1 |
| probes | 3.9 | 0.9 |
| handshakes and greetings | 2.5 | 1.6 |
| all on air | 585 | 98 |

No kind is more than 5% of the whole. [Abandoning stalled links](stalls-and-trails.md) saved 0.7 MB of probes. Acknowledging gossip at leisure saved
1.5 MB, but would hold up a route for half a second at each loss, and was dropped. Adverts have no one cause: new routes, new serials and
retractions each make a quarter to a third.

## What the short tags risk

| a forged | passes, each try | so a radio flooded at 1 Mbit/s; at 100 Mbit/s lets one in every | and it can |
| --- | --- | --- | --- |
| frame | 2⁻⁶⁴ | 120 million years; a million years | put bytes in a lane. Messages and notices have their own seals |
| call | 2⁻³² | 12 days; 3 hours | cause a greeting or a probe, or slow one node's beacons for a while. It starts no meeting |

A call's tag is also its nonce, so two calls share a mask with a chance of 2⁻³². A listener that finds such a pair learns
how their node numbers, incarnations and counters differ.
