# What a lone reading costs on each hop

## The problem

On `quiet-night` with 30-byte bodies, `sim --kinds` showed 78.5 bytes for each run and 19.6 for each custody signal, and 89 for each checkup. Encryption then added 4 to the run.
On `lora-valley`, late receipts started as many mirrors (2,117) as there were forwarded runs (2,046). The target was 95 to 110 bytes on air for a message and hop, with everything included.

## What was built

These figures are from seed 1. The first row comes after held-back receipts, which landed at the same time, so its totals do not separate the two.

| change | its own kind, before | after | `quiet-night`, MB on air | `lora-valley`: readings late, of 5,760; p99 |
| --- | --- | --- | --- | --- |
| none | | | 36.7 | 5,656; most never arrived |
| A next hop's custody is the second disk, and its signal rides on the modem's reply. | 2,117 mirror runs on LoRa | 14, with the rows below | 22.7 | 1,000; 370 s |
| Shorthand | runs of 82 bytes, signals of 20 | 52 and 2.2 | | |
| A reading stands in for a checkup. | 2,320 checkups, 205 kB | about 15 bytes in a reading | | |
| On trunks, signals gather for 8 s. | 3.1 frames a run, beacons included | 2.2 | 14.4, with the two above | 9; 14 s |

On seeds 20,001 to 20,003, on which nothing was tuned:

| workload | bytes a message and hop | readings' p99, s | late |
| --- | --- | --- | --- |
| `quiet-night`, at 683af273 | 98, 100, 93 | 1.0, 1.2, 0.9 | none |
| `order`, the same, on the first two seeds | 119, 114 | 4.1, 4.0 | none |
| `lora-valley`, with these changes on 5b308529 | 135, 130, 129 | 19, 20, 19 | 11, 24, 20 |
| `lora-valley`, at 683af273 | 142, 136, 149 | 732, 731, 884 | 590, 550, 741 |

In the last row, sources asked for prompt receipts during their first minutes, and the post spent its duty cycle on those. That shows how little margin the valley has.
Of its 131 bytes on seed 1, 46 are the body and its tags, 8 the head and signal, and 68 the link's frames, repeats and beacons.

## Choices

**The second disk.** Both trials dropped the mirror as soon as a piece had been sent. Here only a custody signal counts, and only while there is a route and the meeting lasts.
A mirror used to replace a lost source, so a custodian now adopts an orphan when its next hop refuses it, as well as when it has no route.

**After a fire,** the next second disk at first waited until the link missed the burnt node. These were the seconds until a third node has the reading, on three or four timings each.

| who burns | IP radio | modem, 50 kbit/s | 5.4 kbit/s | 3 kbit/s |
| --- | --- | --- | --- | --- |
| an idle source's next hop, which has just lost the post | 10 | 100 | 182 | 220 |
| the same, when the post is full | 80 | 40 | 290 to 352 | 484 to 612 |
| the source, when its next hop has no route | 64 to 88 | 64 to 88 | 64 to 88 | |
| the source, when the post is full | 86 | 204 to 242 | 2,050 | 3,600 |

A post whose application had stopped took a relay's spare for its second disk, and was not told when that was evicted. On an IP radio the source's mirror covers this.
With `counts_custody_of` made false, that post loses nothing, and the first row is 14 to 24 s on modems,
since the request for a mirror finds the hop dead. The rows with a full post are no better, so they come from the link.

Two limits mend the first row and the post. The 70 s wait for an absent partner was a wrong guess, since it never applied to a custodian.

- Custody counts for 100 s after the hop's last progress. The request for a mirror then finds it dead, and the first row becomes 104, 112 and 114 s. The other rows were not measured again.
- A post counts a relay's spare only for a reading's first minute. At first that applied only if the reading came over a modem or its receipt was held back, which missed one sent with `receipt` from behind a trunk.
  Nothing tells a post of the radios behind its last hop, so the condition was removed.

The rows with a full post were mended later, by a probe of any partner that has been silent for 50 s. Overheard frames count, so a sensor that reports every 30 s is seldom probed.
A burnt source or next hop is now missed in about a minute. With 65 s, the 70 s wait for an absent mirror took the whole past 150 s.
The old test of the last row still failed, because it asked for the last of 301 readings within 150 s, and they need 160 s of bare airtime. It now has the same limit with 6 readings, at four timings,
and a second test gives the 301 twice their airtime more.

| `lora-valley` with real bodies | late readings, before and after | bytes a message and hop |
| --- | --- | --- |
| seeds 20,001 to 20,008 together, of 46,080 | 1,021; 1,205 | 110; 112 |
| the worst of those, 20,002 | 109; 257 | 108; 113 |
| seed 1 | 106; 105 | 107; 109 |
| seed 1, with the post's application stopped for 20 minutes | 107; 263 | 109; 116 |
| seed 1, with a reading every 120 s | none | 144; 163 |
| seed 1, with a reading every 300 s | none | 286; 316 |

The rule was first made for every class and radio. On IP radios that took the slow crowd of `crowds.rs` from at most 2 late seeds of 16 to 4. I did not find out whether that was chance.
Mirrors take 2% of the air at most there, so the rule is only for readings that cross a modem. A relay on a modem now syncs once for each run that it takes, which wears its flash more.

**Shorthand loses nothing.** The trial rounded ages by up to 2 s a hop. Forecasting when a piece was accepted from the flow's period, its date from that, and its length from the record's, leaves errors of a byte or two.
Slots are assigned by the sender, so the receiver needs no policy, and each direction has its own, so a signal cannot name a slot that has since been reused. A full table displaces only a long-silent flow, since
flows come round in turn and evicting the stalest would always miss. Records in parcels are not shortened, and nor is a run that brings a new pattern.

**Checkups keep their signature,** since their source cannot know which post they will reach. Only nodes with no readings send them now.

On IP radios, seed 20,001, against 2813e6f9, and with the round's other changes up to 683af273:

| workload | readings' p99 over the floor, s | tasks' | MB |
| --- | --- | --- | --- |
| `valley` | 50.4, from 50.7 | 2.3, from 2.3 | 3.47, from 3.50 |
| `flap` | 0.98, from 1.00 | 0.24, from 0.23 | 52.5, from 52.7 |
| `echo` | 23.6, from 24.7 | 30.6, from 34.6 | 57.3, from 60.8 |
| `fringe` | 53.8, from 57.6 | 0.9, from 1.9 | 35.3, from 34.8 |
| `chaos` | 180, from 180 | 9.0, from 7.7 | 87.1, from 88.6 |

## What failed: fewer frames on IP radios

An earlier trial halved the late readings of `copy-pressure` with five changes together. I tried three of them, without its "crowded" bit. Records of the normal lane wait up to 250 or 300 ms for a ride, in proportion
to how full the air is. On a channel that is known to be shared, acknowledgements wait 400 ms, and probes are 250 ms apart. The scenario was cut at 490 s.

| change | `copy-pressure`, seed 1: late; thousands of frames | the same with shorthand | heal storm's drain, s: seed 1; seed 2 with shorthand |
| --- | --- | --- | --- |
| none | 12,081; 869 | 12,294; 911 | 61.3; 58.8 |
| every record of the normal lane waits | 12,939; 882 | | 64.4 |
| acknowledgements wait | | | not run; 63.5 |
| acknowledgements and probes | 12,188; 816 | 14,026; 882 | 55.9; 59.2 |
| those, and every record waits | 11,316; 808 | | 59.0 |
| those, and only answers that ask for nothing wait | | 11,725; 856 | not run; 61.9 |
| those answers for 1 s, and other answers, queries and parcels for 300 ms | | 13,130; 847 | |

On seed 2, at 683af273, the last row but one left 10,678 late in place of 11,109. Frames fall by 3 to 7%, and the rest is noise, so none of it landed. The two that I left out were gossip that waits a second, and grants of eight frames, which had ruined the heal storm.
Routing sends half of the records in that drain. These have since been kept [together with other changes](copy-pressure-together.md).

At a2d24239 the slow crowd of `crowds.rs` had 3 late seeds of 16, where its test allows 2. Letting answers wait 1 or 2 s passed it, but raised the mean delivered after 80 s only from 578 to 583, with a
standard deviation of 15. That is chance, so I did not take it. The post delivers about 115 readings in the 40 s that it needs to meet everyone, and then 12 a second, which leaves no margin.
