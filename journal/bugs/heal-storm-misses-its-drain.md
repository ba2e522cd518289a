# The heal storm missed its drain

**Found by** the developers, in `scenarios/heal-storm.toml`. [An earlier trace](../shared-channel-gridlock.md) showed a gridlock and guessed at its cause.

**Showed as** a drain of 109 to 136 s, where the promise allows 90 s, and up to 80,000 late readings.

**Cause.** We counted the field channel's frames by their ends and by what they were for. From 30 s to 100 s, on seed 1:

| frames | airtime, s |
| --- | --- |
| a sensor's data to a truck | 210 |
| between sensors: adverts, surveys and their acknowledgements | 220 |
| between sensors: mirrors and other data | 90 |
| between sensors and trucks: adverts, trails and acknowledgements | 150 |

Three things fed one another.

1. A sensor hears only six to eight, so it met them all. But any two sensors that talk silence their truck. The routes among 776 sensors never settled, since each late survey repriced a link.
2. A truck grants credit by its own radio's time, and is silenced for most of it. So all its senders held credit at once, every datagram waited a second, and every governor fell to its floor.
   One sensor that we followed sent no data for 17 s.
3. Under that load a truck heard some sensors only after 15 s, took itself to be moving, and was passed over as a mirror. Backlogs then crossed the air twice.

With the heal put off to 100 s, the unchanged code drained in 79 s. So much of the storm was the start.

**Fix.**

- A node beside a hub that hears more than 24 behaves as one of a crowd. Two sensors that start beside a hub wait 3 s to hear whether it does.
- Such a hub [polls](../../crates/link/src/ip/radio/polling.rs) its senders, whose polled frames skip the governor. A 0.3.0 sender is never polled.
- The hub's throng counts as contending, so mirrors are paced, and go to the next hop.
- A carrier that still meets a dozen of the sensors that it began among has not moved.
- While its channel is congested, a node gathers news of other sensors for 20 s.

No part does it alone. Each row is one run:

| changes | drain, s |
| --- | --- |
| none | 135 |
| the crowd | 131 |
| the crowd and the three rules on mirrors, with a wait before meeting | 124 |
| polling, with the rules on mirrors but not the crowd | over 150 |
| the crowd and polling, with mirrors as they were | 107 |
| all but the wait and the gathering of news, three seeds | 91 to 109 |
| all, five seeds | 57 to 70 |

**What failed.** A first poll told the sender that the hub was full, so that its governor would recover. That also freed its mirrors to other sensors, which took 340 s of air.
Batches of eight were far worse than four. Polling by drones and by a post among them made `copy-pressure` no better, so a hub among more than two others does not poll.
Treating the hub itself as one of the crowd, to be called only for a use, slowed first meetings by a third.

**Test.** `storms::the_heal_storm_keeps_every_promise`, which plays the scenario unchanged.

**Cost.** The wire has its first feature bit. Two sensors that start beside a hub meet up to 3 s later. In a throng, sensors meet only when they have a use for it.
The judge finds nothing broken on 14 reference workloads, on seed 1. Their bytes moved by -4% to +7%, and their median waits by under 3%, or 0.02 s, or for the better. The p99 of `staging`'s tasks rose from 241 s to 252 s.

**A risk that remains.** Polled frames go ahead of governed ones. Where the sensors do churn among themselves, as in the fourth row, polling makes the drain slower.

**Not mended by this.** Of the 80 overloads from seed 2000007000, four did not recover before and five do not now: 2000007014, 015, 019, 055 and 067. We did not trace them. The storm was not played under `run`.
