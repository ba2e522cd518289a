# Beacons, sessions and meetings

## The problem

fleet-day has 563,000 contacts between 29,000 pairs, and most last a few seconds. It has 4,000 sensors that beacon for
three hours, so each byte of a beacon sent every 5 s costs 9 MB.

## Choices

- **Three lifetimes.** A contact is physical, a meeting outlasts cuts of 2 s, and a session outlasts meetings. The
  meeting's number is part of the nonce, so frames of an old meeting simply fail to decrypt, and a kept session needs
  no replay window: only two keys, a certificate and that number.
- **A 20-byte beacon.** ChaCha20-Poly1305 with a random nonce would make it about 40. Keyed BLAKE3 as a synthetic IV
  needs 8 bytes for tag and nonce together. The short tag is acceptable because a call proves nothing: `Up` needs an
  acknowledgement of a fresh frame under session keys.
- **The node that beaconed makes the offer.** If each of 50 strangers answered a beacon with a handshake, a 20 kbit/s hub
  would be busy for about 10 s with no say in it. They answer with 20 bytes and the hub paces the rest: 81% at worst.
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
