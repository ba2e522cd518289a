# A faint or deaf second radio starves a slow modem

**Found by** the fault search, at seeds 10500200081 and 10900001030.

**How it showed.** At 3 kbit/s and a duty cycle of 1%, messages and receipts were still on their way after 45 minutes, and
after eight hours.

**Causes.** There were two.

- Wi-Fi that loses 80% meets every few seconds. Each of its meetings first ranked above the modem and then below it, and the
  first step dropped the modem's call. At 1% a call takes longer than that to answer, so the two hardly ever met on the modem.
- At 1% and 29% loss, a modem's tries are far apart and count double, so it passes for faint. It then made way for any radio
  that heard the peer, even one that the peer could not hear. Each time cost a new meeting, about every 20 minutes.

**Fix.** A new meeting on IP ends a modem's meeting, and leaves its call alone unless the IP radio ranks higher. A modem that
has made way in vain does not do so again until it has earned 100 frames, or another radio has met the peer.

**Test.** The cases `10500200081` and `10900001030` in `crates/lab/tests/promises/cases` are two nodes that have just
restarted. Without the fix each fails at its second timing, which is the worst of these 80. The gain is in the tail alone.

| longest wait, s | median before | after | worst before | after |
| --- | --- | --- | --- | --- |
| beside faint Wi-Fi | 784 | 764 | 1,548 | 957 |
| beside a deaf satellite | 3,351 | 3,351 | over 7,180 | 4,681 |

**Cost.** If the other radio recovers just after the modem has made way in vain, a faint modem keeps the meeting for those 100
frames. That is 4 s at 50 kbit/s, 37 s on LoRa, and two hours at 3 kbit/s and 1%. A sound free IP radio, a faster modem and
the fallback on a metered radio do not wait for it.

**Wrong guesses.** We expected these fixes to make both seeds pass, and neither does reliably. We also suspected that faintness was
forgotten in long gaps, but that takes 48 beacons. Two nodes with airtime saved show neither fault.

## What still fails

These are failures in eight timings.

| seed | before | with no second radio | after | what is known |
| --- | --- | --- | --- | --- |
| 10500200081 | 5 | 0 | 4 | Two nodes that share only faint Wi-Fi meet 250 times. The news of that probably takes the modems' airtime. |
| 10900001030 | 8 | 8 | 8 | Checkups, hellos and cancellations fill the urgent lane, and one reading never leaves. It is undelivered in six timings, against one with no second radio. Each return from the fallback also costs a new meeting on the modem. |
| 10500200045 | 2 | 0 | 1 | The second radio is a faint, fast modem. It is not traced, and passes at its own timing. |
| 10500200095 | 8 | 8 | not played | The modem alone is overloaded with control messages. |
| 10900001066 | 3 | 3 | not played | The modem alone is too slow. |
| 10500100424 | 8 | 3 | not played | See [the fallback](spent-modem-shuts-out-the-metered-radio.md), which also has 10500100534. |

Seed 10500100534 leaves a message undelivered in 49 timings of 52 before, and in 46 after. It ends with cancelled tasks still
waiting in 1 before and 11 after, which is not traced. The later build had other changes too. Seed 10400001238 passes at 20
timings before and after, and has left the list.

That symptom is only the state at which the run stops. The case ends after 1,610 s, while tasks of 2 kB are still crossing four hops at 3 kbit/s and 29% loss.
It shows at 8 timings of 52 on 60e85672, at 1 on 70caa6a3, and at 4 without [the pause after an unanswered datagram](file-silences-a-camp.md). In each, 48 or 49 timings end with a message on its way.
Given 8,000 s, all three builds deliver everything and leave no task waiting at all 52 timings. A radio saturates at 2, 1 and 3 of them.

Seed 10500200045 fails at 17 timings of 40, and is kept as the case `faint-fast-modem-beside-a-slow-one`. Seed 10400001238 is among the ranges of `tests/bugs/test_search.py`.
