# Backlogs on modems go in bursts

## The problem, and its limit

`frugal-storm` drained in 0.8 to 1.6 times its floor, and the target is half. The last to drain is always an island of 40 to 70 sensors, up to 18 hops deep, behind one carrier. Its first hop sent about 600 bytes a second, repeats included, on a radio of 6,250.

A frame takes 43 ms for 224 bytes, and a reply 47 ms more. The modem also pauses for 8 ms after each frame of its own. So one link can carry 4,400 bytes a second at most, and a chain, where one link in three can send, 1,470.
A reading costs about 46 bytes there, of which 16 are its tag, and the floor counts 291 at a third of the full rate. Half of the floor therefore needs 650 to 750 bytes a second, fresh readings included.

## The design

An invitation names a number of frames, and all who hear it stay quiet for that long. Each frame of the burst counts down, so that the sender's neighbours know too. One reply lists what arrived.

The parcel stays, and only grows longer: frames after its first have offsets. Offsets in every frame would have been simpler, and cost a lone reading and its reply a byte or two each.

## Results

| seed | drain, s | its floor, s | share of the floor | tasks' p99, s | bytes a message and hop |
| --- | --- | --- | --- | --- | --- |
| 40001 | 622 | 1,409 | 0.44 | 19 | 59 |
| 40002 | 1,041 | 1,872 | **0.56** | 18 | 60 |
| 40003 | 882 | 1,734 | **0.51** | 21 | 60 |

Nothing was tuned on these seeds, and no promise was broken. Two miss the target. They took 675, 1,145 and 939 s at 13149be6, before sparse relays had their whole credit, and before others' changes to the waits.

## What each part gains

These are the islands of the two slowest carriers of seeds 1 and 2, cut out of the workload, and were tuned on. Half of the floors is 406 and 759 s. Chance alone moves a figure by 5 to 10%, and other changes came between the groups.

| | drain, s | tasks' p99, s |
| --- | --- | --- |
| one frame for each round trip | 742; 1,234 (uncut) | 19; 33 |
| bursts of 12 | 447; 811 | 10; 20 |
| and a relay takes as much as it passes on | 451; 731 | 14; 24 |
| that, with turns of one burst | 514; 828 | 20; 23 |
| bursts of 8 | 441; 805 | 21; 24 |
| that, and a poll invites four frames in place of one | 443; 724 | 12; 19 |
| that, and an idle relay takes a backlog whatever it has | 396; 704 | 15; 20 |
| both of those, with polls for a whole burst | 392; 727 | 23; 35 |
| and no backlog is invited while a task waits | 400; 673 | 11; 17 |

A lone link now carries 51% of the rate at 50 kbit/s, from 34%, and 32% at 250 kbit/s, from 13%. With 30% loss those are 36% and 22%. Twelve senders that cannot hear one another share about 50%.

## What failed, and wrong guesses

- **What suits a chain ruins a valley.** With a credit of one and the idle rule, the link alone carried 0.75 readings in a frame's time in an overloaded LoRa valley, and lost tasks. Without them it carried 1.30. A node does not hear collisions as load, so a jammed channel looks idle.
  Both rules now weaken above four neighbours. Bursts of at least four frames, and turns by seniority, then raised the figure to 1.59.
- **Hidden senders all spoke as a burst ended.** They hear only the invitations, so their load is low, and every back-off ran out meanwhile. One of twelve lost its meeting. They now spread over their back-off after a burst.
- **I expected bursts not to count as load,** since they cannot collide. Counting them was as good or better in every trial.
- **One lag that was timed far too long silenced a carrier for 130 s,** as far as the trace shows. Each overheard invitation then hushed it for a second. That wait now has a bound.
- **Longer turns and deeper queues gain about 9%:** bursts of 12, turns of 1.6 s, a credit of two, and an idle load of 0.45. But a chain then gave up a live neighbour, and an overloaded valley missed a task, so they were taken out.
- **Steering the chain gained nothing.** I tried forwarding at once, resting after a turn, holding invitations during a hush, cutting short a burst that a neighbour had overtaken, and gathering short records for 2 to 5 s.
  A random search over 20 settings, with 398 draws on the link alone, found at most 12% more than the defaults' 850 bytes a second. Most are in `experiments/burst-scheduling.patch`.

A chain reaches a little over half of its limit. Links that are three hops apart seldom send together, and 10 to 20% of a burst's frames are lost to a neighbour that missed its invitation. Fixed slots by depth would mend both, and were not tried.

## Overload under the real node

This is the valley of 24, with readings of 14 random bytes, on seed 40001. The overload lasts 10 minutes on LoRa and 5 at 50 kbit/s.

| radio | offered, a second | delivered | slowest task, s |
| --- | --- | --- | --- |
| LoRa at 10% | 1.8; 2.8; 4.8; 26 | 1.8; 1.9; 2.0; 2.8 | 12; 15; 30; 28 |
| LoRa | 1.8; 2.8; 4.8; 8.8; 41 | 1.8; 2.0; 2.2; 2.5; 3.4 | 16; 14; 26; 24; 19 |
| 50 kbit/s | 16; 31; 61; 401 | 16; 29; 45; 53 | 1; 2; 4; 6 |

Delivery only rises with the load, since runs grow longer. The rest of the target is missed:

- On LoRa, tasks have no margin. Runs on slightly earlier builds had one of 44 s, and late receipts.
- Fresh readings stay late until the backlog has gone. That is 66 s after 1.3 times the capacity at 50 kbit/s, and 9 to 17 minutes after twice the capacity on LoRa. Mirrors take a quarter to a third of the bytes of runs meanwhile.
- Outer sensors refuse readings while their relay declines them. Their own channel is quiet, so the checker counts that as a broken promise.

## Tests that changed

`what_a_driver_adds_to_short_frames_is_paid_for` sends one short record at a time in place of a flood, with the same limits. The reply to a burst is too long to be padded.
