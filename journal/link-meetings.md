# Beacons, sessions and meetings

## The problem

fleet-day has 563,000 contacts between 29,000 pairs, and most last a few seconds. It has 4,000 sensors that beacon for
three hours, so each byte of a beacon sent every 5 s costs 9 MB.

## Choices

- **Three lifetimes.** A contact is physical, a meeting outlasts cuts of 2 s, and a session outlasts meetings. The
  meeting's number is part of the nonce, so frames of an old meeting simply fail to decrypt, and a kept session needs
  no replay window: only two keys, a certificate and that number.
- **A small beacon.** ChaCha20-Poly1305 with a random nonce would make it about 40 bytes. Keyed BLAKE3 as a synthetic IV
  needed 8 bytes, and [later 4](link-bytes.md), for tag and nonce together. The short tag is acceptable because a call proves nothing: `Up` needs an
  acknowledgement of a fresh frame under session keys.
- **The node that beaconed makes the offer.** If each of 50 strangers answered a beacon with a handshake, a 20 kbit/s hub
  would be busy for about 10 s with no say in it. They answer with a call and the hub paces the rest: 81% at worst.
- **Probe before `Down`.** Beacons are only hints. At 30% loss three in a row are lost every minute or so.
- **A watch rides on beacons.** Probing every 3 s would show a loss within 6 s, but would cost about 400 MB on fleet-day if
  every sensor watched a neighbour. Probing when a beacon is missed costs almost nothing, and takes 7.7 s at worst.

On fire-day, beacons came to 20.0 MB, handshakes and greetings to 2.7 MB and probes to 11.0 MB, of 602 MB. More than half
of the probes were fast ones for a lane that was merely awake. Fast probing now needs a real backlog, which halved
those on slow-day.

## What the fault search found

The search has four nodes, two random radios, restarts, pauses, one-way contacts, duplicates and reordering. The first
100 seeds showed one failure, and the last of these took more than 11,000. After the fixes, 20,000 seeds pass.

| symptom | cause |
| --- | --- |
| one end up for ever, the other never | its first acknowledgement named a later frame than the probe, so it could not be timed, and nothing probed again |
| `poll_transmit` never returned | a long acknowledgement left no room for data, and the frame was abandoned and planned again |
| the same | a request for credit was planned for one radio's sizes and written for another's |
| a deadline that had already passed | a turn on one radio queued work for a radio that had been polled already |
| two nodes never met | offers crossed, both ends held an answer, and beacons kept both alive |

With 1 s of delay the first version hardly ever met: it took three unanswered tries as failure, and replaced each offer
before its answer could arrive. Failure is now judged by age.

## Crowds and heavy loss

A survey of one hub and 10 to 200 strangers, at 20 to 250 kbit/s, found three faults that the tests had missed.

| | before | after |
| --- | --- | --- |
| slowest of 2,000 pairs to meet, 20 kbit/s, 30% loss | 130 s | 25 to 42 s |
| slowest of 50 strangers, the same radio | 523 s | 47 s |
| the hub's busiest 10 s meanwhile | 90% | 81% |
| 200 strangers at 50 kbit/s | none ever met, in the worst run | all in 40 s |
| false ends of an idle meeting at 30% loss, in an hour | 2 | 0.1 |

- *Backing off was the wrong answer to loss.* An offer and its answer both arrive only half the time, and pauses grew with
  every try and with the crowd. Now they stop growing at 4 s, what a peer asks for goes at once, and an answer repeats itself.
- *The hub's beacon waited for airtime*, so a swamped hub could never tell its crowd to slow down. Beacons no longer wait,
  and one goes early when a caller's interval is too short for the crowd.
- *An idle meeting knew nothing of its loss*, and gave up after four probes. It now counts missed beacons.

## Radios of different delay

The whole-node fault search found a meeting that carried nothing one way for 430 s. Its better radio had the longer
delay. One sequence of frame numbers serves all radios, so a probe on the better one was overtaken and treated as stale.
The link's own search had missed it because it healed each pair on one radio only. It now heals on both too.

Four fixes, each of which uncovered the next:

| fault | fix |
| --- | --- |
| an overtaken probe was answered on the wrong radio | it is answered where it came |
| a radio was timed by frames on the other, 39 ms for 2 s | a sample needs the frame and its acknowledgement on that radio |
| two probes 450 ms apart counted as a cut, with a round trip of 2 s | a cut is suspected only once an answer is overdue |
| an end that could not time its probe never came up, and refused data for ever | any acknowledgement brings it up |

One idea had to go. Answering any frame that shows a gap, even a bare acknowledgement, seemed a cheap way to repair a
lost task sooner. With two radios every frame shows a gap, and the acknowledgements answered each other at 2 kB/s.
