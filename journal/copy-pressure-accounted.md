# Copy pressure: every second of the post's channel

All runs here are `scenarios/copy-pressure.toml` cut off at 500 s, which plays differently from the whole 720 s. The post is back at 390 s, and the backlog is due 90 s later.
A cell gives the seconds by which half and 90% of the backlog had arrived, and then the late readings. A dash means not within 110 s.
[The patch](../experiments/post-inventory-and-switches.patch) has the trace, every trial, and a way to play many endings of one run.

## Had it become worse since 0.6.0?

| seed | 0.6.0 | 309daa0b | as landed |
| --- | --- | --- | --- |
| 1 | 29, 66; 97 | 37, 66; 0 |  |
| 2 | 35, 78; 792 | 37, 78; 940 |  |
| 9101 | 38, 86; 693 | 69, 104; 3,578 |  |
| 9102 | 62, 104; 1,671 | 105, -; 10,000 |  |
| 9103 | 35, 72; 48 | 50, 90; 1,945 | 38, 75; 215 |
| 9104 | 38, 83; 637 | 39, 75; 326 | 41, 70; 75 |
| 9105 | 34, 76; 0 | 40, 74; 191 | 42, 74; 101 |
| 9106 | 42, 76; 476 | 39, 76; 342 |  |
| 9107 | 47, 79; 436 | 77, -; 4,779 | 43, 72; 60 |

The last column has only seeds on which nothing was tuned. One task was late there, on seed 9105. On most seeds the two older builds are alike. But 309daa0b collapsed on four of nine, and 0.6.0 at most on one. Nine seeds do not rule out chance, and **we did not bisect**.
The admission of crowds is unlikely to be the cause: on the worst seed it refused 54 calls, against 27. 3f5ae2c9 was not tested.

We traced the worst seed. The first route to the post led through one drone, and the whole mesh began to send along it. Answers took a second, every meeting probed, and the probes took nearly half of the channel.
The post had sent next to nothing while it was alone, so its governor cut it to a frame every 8 s. Its greetings wait for the governor, and take turns with its data. **So for 28 s it met two of the 70 nodes that were calling it.** That rule is in 0.6.0 too.

## The account

Seconds of the post's channel from 390 to 480 s, on seeds 2 and 3 of 309daa0b. Overlapping datagrams count once.

| use | to or from the post | between others, silencing it |
| --- | --- | --- |
| readings | 26.5; 29.1 | 11.6; 13.1 |
| bare acknowledgements | 4.7; 4.7 | 3.4; 3.9 |
| receipts of readings | 4.9; 5.8 | 1.8; 2.3 |
| lookups and trails | 3.9; 2.4 | 2.9; 2.4 |
| probes and requests for credit | 0.8; 0.9 | 2.5; 3.4 |
| greetings and marks | 1.2; 1.4 | 1.5; 1.3 |
| mirrors | 0 | 1.0; 1.9 |
| the rest: tasks with their copies and receipts, adverts, offers, answers and beacons | 7.6; 5.2 | 8.0; 6.8 |
| all | 49.6; 49.5 | 32.7; 35.1 |

Three quarters of the backlog reaches the post in one hop, from spares that are already beside it. Of 57,000 to 61,000 sends of old readings, 24,000 were on a path that delivered, and 25,000 came after the delivery.
The readings that are late come from far islands whose only ways out are passing drones.

## Trials

These are the tuning seeds. One run differs from the next by several seconds and by hundreds of late readings, so trust only large steps. The rules were tried in groups, since a run takes two minutes of a processor.

| trial | seed 2 | 9101 | 9102 |
| --- | --- | --- | --- |
| none | 37, 78; 940 | 69, 104; 3,578 | 105, -; 10,000 |
| A: the post keeps a tenth of the time and greets at once; radios count as contested from the start; fewer marks | 36, 71; 554 | 36, 73; 349 | 55, 95; 811 |
| A, and an *inventory* every 6 s | 37, 71; 818 | 47, 85; 985 | 66, -; 4,976 |
| A, the post polls, and no governor goes under 2% | 47, 80; 866 | | 70, -; 4,037 |
| A, the post has no governor, and no other goes under 2% | 46, -; 5,234 | | -, -; 7,926 |
| **B: A, and 8 s of quiet, slower probes and acknowledgements, ranges left aside, fresh readings first** | 34, 65; 450 | 37, 72; 177 | 42, 79; 142 |
| B, and grants of 8 frames, and the post copies no task for 20 s | 32, 64; 421 | 37, 72; 270 | 47, 84; 186 |
| B, and receipts at least 4 s apart | 30, 68; 328 | 30, 65; 242 | 45, 77; 80 |
| B, and the post's urgent frames get two frames a grant in place of sixteen | 29, 66; 592 | 29, 68; 405 | 42, 86; 62 |
| C: B, with those last two and the rule for tasks | 29, 65; 397 | 29, 61; 5 | 40, 74; 14 |
| C, and the post polls with grants of 8 and keeps 30% | 28, 64; 146 | 29, 61; 49 | 42, 70; 28 |
| C, and an inventory every 12 s | 26, 57; 375 | 42, 75; 244 | 43, 80; 73 |
| C, and an inventory every 8 s in place of queries and most turns | 30, 64; 644 | 41, 73; 230 | 65, -; 4,674 |

B was landed, for radios whose frames take 15 ms at most. On slower ones it made a test of a slow crowd late, and one of a jammed hub too busy, so they are as they were.
Its radios count as contested early only in a rush, since a calm crowd would pay with delay.

C is better by some 5 s, and with polling by more. It was left out because each of its rules also acts in a heal storm or on a carrier's visit, where tasks would pay for it, and that was not measured. It is the thing to try next.

## The post's call lost

The *inventory* is the post's list of the ranges that it has or has asked a neighbour for, about 2 kB, which each holder of old readings fetches from its next hop. Holders then send only the rest.
It cut the sends after delivery from 25,000 to 10,000, and made nothing faster. **We had guessed that stale copies were what held up the last readings. They are not.**
It also took 5 to 8 s of the post's channel, as much as the receipts that it was meant to replace.

Scheduling the channel by [rounds](../docs/internals/rounds.md) was not tried. Polling is the nearest trial. It kept the wait for the post's channel at 50 ms, where it had been 200.

## What is left

By 60 s the post's channel has slack. The last few hundred readings then wait 10 to 20 s at each drone on their way: for a hold, for a query's answer, for a custodian that has left, or for a governor at 2 to 10%.
In that time the drone flies 300 m and its route changes. Shortening those waits one at a time gained nothing.
A way round would be to move the backlog toward the post's last place while the post is still away, so that nearly all of it needs one hop. `rush.rs` stays until then.

`staging` is as it was: 82 and 85 s on seeds 9201 and 9202, from 81 and 84.
