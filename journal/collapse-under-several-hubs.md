# The collapse under several hubs

## The problem

On `frugal-day`, up to 35 tasks missed the 30 s on a connected path. Some were for a direct neighbour of the post, and took over two minutes. Traces showed a congestion collapse that lasted for twenty minutes and more.

1. **Hubs cannot hear each other on a modem,** and carriers gather at the post. Urgent frames may break into a burst, and there all of them did. A post with ten urgent backlogs carried 54% of its rate when alone, and three hubs together carried 14%. Records waited 100 s in the link.
2. **Old answers went round.** A trail to a device that was out of reach ran ahead of its withdrawal for 60 hops. Each withdrawal started a lookup, which opened the next lap, and the tasks followed.
3. **Lateness made suspects,** and each new trail through a suspect started a flood.

The reference judge counted more late tasks than `sim` did: 34 against 16 on seed 2. The judge was right. Our checker kept one finding for each message, so a late receipt hid a late task. It now reports both.

## What was tried

This table has the share of the rate that three hubs and ten sensors carry, with urgent backlogs both ways.

| change | share |
| --- | --- |
| none | 0.14 |
| **an urgent frame that has failed waits like any other** | 0.47 |
| **failed tries count as load** | 0.17 |
| **both** | 0.51 |
| long replies wait for an invitation | 0.18 |
| no brisk tries of a carrier that has left | 0.14 |

The next table has half an hour each of seeds 40001 and 40002. A collapse either starts or does not, so single runs mislead, and only large steps count.

| change | late tasks | readings' mean over the floor, s | MB |
| --- | --- | --- | --- |
| none | 14; 15 | 240; 282 | 45; 50 |
| the two bold rules, and a post's sensors leave a carrier to its trunk | 1; 5 | 201; 235 | 34; 43 |
| and circling trails are refused and not repaired at once, and doubts flood less | 1; 4 | 192; 232 | 33; 43 |
| and stranded tasks wait for a beat, no trail answers, and dead ends are not asked | 1; 2 | 193; 209 | 32; 40 |
| about the same, and a carrier invites backlogs whatever else it has to send | 1; 3 | 170; 171 | 33; 42 |

We kept the second and third rows, the wait of stranded tasks, and a short fixed wait for a backlog that a carrier declines. The last two were not measured alone, and the last has no test of its own.
With all of these, the first 3,800 s of seeds 40002, 60001 and 60002 had 6, 1 and 5 late tasks. Before, they had 35, 5 and 5.

## On unused seeds

These are whole runs of seeds 60004 and 60005. The difference includes the other changes to the link since a9777459.

| | at a9777459 | as kept |
| --- | --- | --- |
| tasks late | 86; 16 | 35; 2 |
| readings' p99 over the floor, s | 1,885; 836 | 888; 836 |
| tasks' | 1,536; 985 | 1,243; 717 |
| MB | 164; 113 | 100; 87 |

We did not trace why seed 60004 is still so bad.

## What failed, and wrong guesses

[hubs-on-modems.patch](../experiments/hubs-on-modems.patch) and [carriers-invite-backlogs.patch](../experiments/carriers-invite-backlogs.patch) have the switches.

- **I blamed the sensors that are hidden from each other.** One hub copes with them, and it takes several to collapse.
- **The link's rules for all meshes** made a task wait 39 s in an overloaded valley. On modems of 3 kbit/s, two seeds of the search got worse. So they apply only amid carriers, from about 20 kbit/s.
- **Backlogs that do not make way for a carrier's news** took 8 to 14 s off the readings' mean on those three seeds. They added 5 to 28 s to the tasks', and made four more late.
- **Refusing circling trails was not enough.** One run collapsed again while repairs still went at once.
- **Depots on modems** again gained nothing, and added about a fifth to the air. Dearer links to carriers and slower adverts changed little.
- **Not asking dead ends, and no lookups while the issuer is in reach,** halved the lookups. We could not show that either keeps the promise in every case.

## What is left

The p99s still miss their targets by far. Most of the slowest tasks now needed to be left on a sensor during a contact of 4 to 30 s, which a carrier's broadcast could do.
The tasks that are still late wait 10 to 25 s for the post's first hop, or follow a dozen hops whose far end moves.
