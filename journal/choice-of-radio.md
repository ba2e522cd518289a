# One meeting, on the best radio that works

**Problem.** Each end chose its radio alone. Any IP meeting came first, and a modem dropped the calls of a peer that was
met on a better radio. Five scripts showed a sound radio shut out by one that was dead, deaf, faint or barred.

**Options.**

| option | result |
| --- | --- |
| A meeting on every radio | Not built. All that a node knows of a neighbour assumes one pair of lanes. |
| The latest call wins | Not built. Ends that rank their radios differently would move the meeting back and forth for ever. |
| A better radio's call is taken, and a worse one's challenges the meeting | Chosen. Where the ends disagree, the meeting that answers stays. |

Metered radios rank behind the modems only if both ends have the feature bit `METERED_LAST`. A node of 0.5.0 that was
turned away there would go on calling, and each call is paid for.

**What each step gained.** The tests in `crates/lab/tests/promises/radios.rs` play 240 failures of one radio of two, and 32 pairs
with faint Wi-Fi. Both tests failed before.

| step | failures with a late message | faint pairs with one |
| --- | --- | --- |
| challenges, and faintness judged by beacons | 3, up to 39 s | 2, up to 63 s |
| gaps between frames count toward faintness, and a lone pair's loss is never put down to a full channel | 3 | 0 |
| a modem gives up after 10 tries if another radio hears the peer | 1, of 31 s | 0 |
| the same after 8 | 0 | 0 |

A sensor beacons every 5 s, so at 80% loss its post hears too few to judge in time. The three late failures were peers
that were heard but deaf, which a modem tries 28 times.

Faintness is a score of gaps, each counted up to four, rather than a share of loss. Jamming that cuts Wi-Fi for half of
the time leaves it far faster than LoRa, and must not move a backlog there.

The new rank bred one bug. A sleeper that met its post on a modem forgot the satellite, whose beacons it slept through,
and an alert then took up to 93 s when the modem failed. It now keeps such a path while the modem's meeting lasts.

## A faint modem

The twin of faint Wi-Fi is a modem that loses 60% or more, beside a sound radio that ranks lower. The new rank made it
matter for metered radios too. A meeting now counts its tries on a calm channel, less three for each success, and makes
way at eight. The modem then leaves the peer alone for 10 s, or for 60 s if it had failed in the last three minutes too. A
longer rest would keep a class that the other radio bars from a modem that has recovered.

| step | pairs with a late message, among 40 each |
| --- | --- |
| before | 84 of 256, up to 93 s |
| the count, and a rest of 60 s | 1, of 30.1 s |
| late tries count double, and the first rest is 10 s | 0 |
| the same, on unused seeds | 7 of 1,024, up to 42 s |

Those seven are all beside a metered radio, and stay open. On the same unused seeds, none of 1,920 outright failures of
one radio made a message late.

## The search

The seeds from 10,500,000,000 give each link a second one that is sound, faint, deaf or missing. Of the first 5,000, 22
failed. Most of those that were looked at had a modem at a duty cycle of 1% beside a faint, fast one. Each trial of the
fast one ends a meeting that takes minutes to renew, and some messages never arrived. So beside a slower modem the rest now
doubles with each failure, up to 32 minutes. Of eight such seeds, six then passed, and the other two delivered everything.

Of the 1,000 unused seeds from 10,500,100,000, four fail: -198 and -424 never fall quiet, -328 saturates a radio, and -534
leaves a message undelivered. Seeds 10500004011 and -4774, in which a node starts 2,000 times, take minutes
to play, since each event checks as many flows. This is how the six stand with the
[fallback on a metered radio](bugs/spent-modem-shuts-out-the-metered-radio.md).

| seed | timings of 10 that fail, before and after | what is known |
| --- | --- | --- |
| -100198 | 4, 0 | The satellite relieves the modem. |
| -100424 | 8, 9 | Control messages queue on two hops at 3 kbit/s and 29% loss. Neither has a satellite that works both ways. |
| -100534 | 10, 10 | Three of four such hops have none. It fails with no satellite too, and under 0.5.0. |
| -100328 | 1, 1 | A modem is busy for 9.15 s of 10. No message is late. |
| -4011 | one was played, and fails | The air never goes quiet after the restarts. It is the same without the deaf radio after the heal. |
| -4774 | one was played, and passes | |

The seeds from 10,900,000,000 add a tariff. Of 400, two fail: -1030 and -1066. Both have a modem at 1%, and fail without the
tariff too. The second passes with no satellite. Those from 10,400,000,000 sleep for 40 to 60 s. Of 360, two fail: -45 and
-1238. None of the four is traced. No range draws foreign packets, which only the scripted tests have.
