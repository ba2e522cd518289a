# Crowds that drown or exhaust their post

## The problem

After [the budget](budget-on-modems.md), meshes of `light.py` still collapsed where about 100 sensors hear only their post, or where a post at 1% restarts. Traces showed these causes. `l30195` is that generator's seed 30,195.

| cause | where it showed | rule |
| --- | --- | --- |
| A post that was saving up for its replies was given up after 6 s, by 68 of 71 sensors, who then all met each other. | `l30195` | A post has the time to earn a frame for each of its crowd, up to 20 s. The back-off may grow until the crowd asks no faster than its post can afford to reply. |
| Sensors repeated frames of their old meeting while they called a post that had restarted. | `l30101` | They wait for the call. |
| The back-off took eight doublings to fit a crowd that the sensor cannot hear. Callers who had made an offer skipped most of it. | `l20154` | Among hidden rivals it grows eight times for a failure, and a success clears it. An offer gives no right of way in a crowd. |
| Adverts between sensors passed for messages, since mirrors are watched. | `l41335` | Under a hidden crowd, the urgent lane to a sensor that hears the post is talk, unless it has a message. |
| A task passed for talk, since a neighbour is watched only once it has been sent something. One waited 15 minutes. | `l20121` | The link asks the node whether a message waits for that neighbour. |
| A sensor that had met all that it heard chose no meetings, so it closed the one with its post as idle, and called again. | `l41335` | It chooses whenever a neighbour has a crowd. |
| A post that was short of airtime, and owed receipts, declined every backlog as a relay would. Lone frames still got in, so some relays waited 50 minutes. | 120 sensors on LoRa at 10% | Only what is to be passed on is a reason to decline. |

The factor of eight and the 20 s are constants. The first was chosen among 2, 4, 8 and 16, of which the last three were alike.

## What each gains

The switches are in [a patch](../experiments/faint-links-and-hidden-crowds.patch). The rules were measured in groups, and most not alone. These are seven bowls of 59 to 125 sensors on LoRa, all of which were tuned on.

| | collapse | within 300 s | kB, geometric mean |
| --- | --- | --- | --- |
| before | 4 | 88.7% | 671 |
| all but the rule for adverts, with a growth of four | 2 | 93.0% | 596 |
| the same, with a growth of 16 | 2 | 93.9% | 565 |
| **all** | 1 | 96.0% | 537 |

The last rule of the first table is in none of those rows. Alone, it took its mesh from 1,392 readings of 1,440 to all.

## On seeds that were not tuned on

These are from 60,001 on, with [the prices of faint links](faint-links.md) too. The run was stopped by the clock, so the few that were under way are not counted, and they may be the harder ones.
The earlier rate was 5 collapses in 350, so this sample is too small to show that they have ended.

| generator | kept | late | a saturated radio | collapse |
| --- | --- | --- | --- | --- |
| `light.py` | 104 | 37 | 2 | 0 |
| `carried.py` | 39 | 8 | 0 | 0 |

The two are `l60016` and `l60033`, both at 3 kbit/s. The first fails alike without these changes, and the second was not compared.

## What failed

None of these gained more than chance: waits that grow with the load times the hidden rivals, a random wait before the first try, wider spreads of calls, a budget four times as tight, no calls to sensors while a post is being called, and no data on replies meanwhile.
Spreading calls by the post's duty cycle took the share within 30 s from 98% to 82% in one camp, together with the first of those.

## What is left

`l41497` has 120 hidden sensors on LoRa that all restart, and all speak in the same second. Everything arrives, but only 86% within five minutes, from 69%. One join takes about 2 s of the post's air, so a perfect schedule needs four minutes, and contention takes fifteen.
Over half of the offers are lost although they were invited. The next thing to try is for the post to poll those that it has heard, which would keep the rest silent.

## Alerts and orders in a LoRa valley

These are still late, and we have not shown that they must be. At 5,470 bit/s a full frame takes 0.39 s, and a bare one 0.06 s.

An alert of 40 bytes for all posts fills more than one frame. With its second frame and two replies, a hop takes about 0.65 s. If 24 alerts cross 1.7 hops each, that is 27 s of air, nearly all within earshot of the post's neighbours.
The readings of those 30 s need 8 s more. So only a schedule with no collisions, which put off readings and mirrors, could keep the 30 s. Contention uses half of a channel at best, which gives 54 s. We measure 108 to 139 s.

An order to the same 24 takes 37 to 89 s. It was not traced.
