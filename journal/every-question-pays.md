# Every datagram that calls for an answer pays

## The problem

On shared channels of several hops the mesh still collapsed. `scenarios/heal-storm.toml` delivered 10,553 of 191,506 readings. Sixty sensors at
50 kbit/s, offered a tenth of their channel, delivered 15 of 558, and their queues dropped more in each half minute than in the last.
[Pacing mirrors](measured-radios.md#the-cliff-was-mirrors) had not helped there, nor had four smaller knobs.

`kinds.csv` only said "link". Counting frames by what they were for showed two causes at once. Figures are from `sim`, on seed 1 unless it says otherwise.

1. **A meeting that began in a queue took the queue for its path.** The mean "shortest" round trip of a 7 by 7 grid was 3.2 s, where the truth is 24 ms. A long round trip
   switches on echoes of urgent records, longer leads of credit and larger windows. So lateness raised what a node sent. And the governor, which compares with that shortest, saw no queue: its share rose to 79%.
2. **The governor held only the normal lane.** Adverts, probes and requests for credit went free, one small record to a frame: 16,605 urgent frames of 36 bytes in the grid's first 30 s, on 162 links.

We had guessed that acknowledgements were the trouble, since there were most of those. They only follow. Each datagram gets one answer at most, so it is enough that the questions pay.

## What changed

- A link's shortest round trip is at most its radio's shortest and a frame, until four of its round trips have been alike, or for 30 s.
  At first only 30 s of steady delay would do, and a peer by satellite got 0.6% of its goodput on a radio that also had a near one. No workload has such a radio, so we found that only on rereading.
  The first cure counted any four samples, and a burst of frames meets one queue: a quarter of the fleet at 15,000 datagrams a second then drained in 60 to 65 s, not 15 to 21. Counting one sample in each round trip mended that, but cost the far peer a quarter. Calling the rest of its flight timely brought the slow drain back (45 to 58 s). So the rest of a flight now says nothing either way: 19 to 22 s, and the far peer loses nothing.
- Urgent frames, probes and requests pay the governor. They may overdraw by a frame and a half, so they still go first.
- A brief acknowledgement now counts. It does not say how long it was held, but there is a most.

That alone took a third of the storm (333 nodes) from 6,199 readings to 62,930 of 63,923, and the slow mesh to all 558.

## How the share moves

With everything paying, the governor's own faults showed. Those nearest the post hear the most, so they were cut to one frame in 8 s and stayed there, while the outer ring filled the air with what could go no further.
The layouts are 48 sensors on 250 kbit/s, offered the channel's whole rate.

| | two hops: readings a second; tasks' p99 | three hops | 2 pairs: fullest 10 s |
| --- | --- | --- | --- |
| the share grows with time | 9; 4.9 s | 15; 13 s | not run |
| it grows only with timely answers, and a relay holds fresh readings | 0 to 4 for two minutes, then 52; 22 s | 23; 4.5 s | not run |
| a window for each round trip, as in Swift (`experiments/window-governor.patch`) | 51; 14 s | 36; 9.9 s | 93% |
| a share, with a least window and a brake (chosen) | 41; 1.3 to 6 s | 32; 3 to 4 s | 87% |

Growth by answers alone starves a hub: at a small share it gets few answers. A window has no such trouble, since an empty queue speeds it up at once. But for that very reason it
keeps the channel full, and none of 13 settings both kept two and four pairs under 90% and met the test's other bounds. So the share keeps its sawtooth, which leaves a margin, and takes two things from the window: a floor of 0.06 frames in each
round trip for each neighbour that waits, and a brake in proportion to the queue. It carries a fifth less than the window under overload, and its tasks are several times quicker.

Eleven variations of the window's constants moved `real-storm`'s drain by less than its seeds do. A floor that grew with the root of the waiting neighbours, not their number, was clearly worse on the slow mesh.

## Holding fresh readings

Fresh readings were never held, so under a lasting overload the outer ring sent all it had one hop, and the air near the post went to that. Without holds the grid of three hops delivers 8 readings a second.

Holding them with the backlog was simplest and fastest, but on `heal-storm` fresh readings then took 8.5 s, against 0.7, and on `heal-narrow` 257 s. A relay with a backlog of its own also shut out everybody behind it.
So `Hold` names a queue, and fresh readings have their own, which counts only those of other sources. No new record was needed.

## Mirrors and beacons on a full channel

At the channel's rate, pacing mirrors on every shared channel, and not only in crowds, gave 7,700 readings against 7,000 on three seeds, and we first left it out. At five times the rate mirrors took three quarters as much air as
deliveries, and goodput fell to 22 a second from a peak of 39. A node on the grid hears eight, but contends with three times as many that it cannot hear, and its share says how many. So while the governor holds it under 15%, its mirrors get a tenth
of that share. The grid then delivers 26 to 35 a second at one to ten times its rate. No second disk could keep up with such a load, and a sensor's usual reading in 30 s is far within the tenth.

A silenced radio misses broadcasts, so on a full channel idle meetings were probed for their missing beacons: probes and their answers were two frames in five on the slow mesh. There a node now waits for eight beacons.
At three tenths of the channel's rate that took 530 readings to 704.

## Starting together

Before any answer has come, nothing shows a queue, and 333 nodes made 20,700 opening probes for 1,000 links. Repeats of greetings and first probes now add to the radio's strain from the start, where they used to wait 2.2 s.
Counting them on every radio slowed a hub's meetings at 20 kbit/s from 1.1 to 1.4 s each, and a lone pair's to 43 s. So they count only where a node hears more than one, and its repeats would be quick.

## What is left

A 50 kbit/s mesh with 16 in earshot, offered its channel's whole rate, stays stable and passes its tasks, but delivers under 1 reading a second for three minutes before it reaches its 3 or 4. The air goes to filling 60 relays' queues, and to adverts.

On `staging` we tried granting one sender several batches in a row, and batches of 8 and 16. They gained 0 to 6%. Of the 570 kB that cross the post's radio in the drain, readings are 240, and no other single item is over 65.
