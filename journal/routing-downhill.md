# Readings run downhill

This replaces the rule for readings in [routing-across-gaps.md](routing-across-gaps.md). "Ratio" is mean wait over mean
floor, p99 is seconds over the floor, and "sends" are transmissions of one reading. *mid* is fleet-day at half the size
and length. All seeds here were tuned on.

## The problem

On fleet-day seed 1, readings had a ratio of 1.28 and a p99 of 1,237 s, against targets of 1.15 and 600. A count of every
record showed 18.6 sends a reading, 5.4 of them copies between carriers in direct contact, which after a minute or
five went to nearly any carrier. So the bytes were already being spent, on the wrong copies.

## A model first

A run of fleet-day takes ten minutes, so I wrote a throwaway model that takes a second: steps of 4 s, endless bandwidth,
each of 25,000 sampled readings followed on its own, a copy costing its hops, and stale copies dying when the post's news
reaches them.

| fleet-day 1, in the model | ratio | p99 | sends |
| --- | --- | --- | --- |
| every hub in earshot | 1.24 | 1,284 | 16 |
| every hub reached through sensors | 1.07 | 556 | 103 |
| the same, only from 2 minutes of age | 1.11 | 728 | 93 |
| the same, only hubs that expect under 1,500 s | 1.09 | 644 | 39 |
| only hubs with a shorter wait | 1.13 | 804 | 17 |
| only hubs better than any so far (delegation) | 1.17 | 1,088 | 13 |
| shorter wait, and left on islands with a shorter wait | 1.09 | 580 | 22 |
| everything to everyone | 1.03 | 292 | 134 |

Three things surprised me.

- **Holding copies back until a reading is late is poor value**, though the starting design advises it. A late reading has
  usually been delivered already, and its holder does not know. Raising the limit with age lost in every form that I tried.
- **Even flooding all hubs barely meets the target.** The last part of the floor belongs to copies left on sensors. The earlier
  model had found those of little use, but it added them to a flood. Added to a slope, they are the cheapest gain there is:
  one hop to leave, one to collect.
- **Knowledge must be pushed.** With notices reaching only those who had offered a piece, stale sends rose from 3 to 14.

Comparing a sensor with a carrier needs one scale, and a sensor never has a route to learn from. The mean age of the
post's news is that scale, and it also replaced the hearsay penalty and the spells of the old history. For hubs alone it
was about as good as those (1.14 against 1.13). It needed news to cross islands (p99 552 against 772).

A hill-climb over 22 settings, from nine starts, kept finding the same four: weigh in the sensors being passed, look one
hub ahead, stop spreading what has been held longer than the wait, and space out the copies left on islands.

## What survived the real node

| change | workload | before | after | kept |
| --- | --- | --- | --- | --- |
| slope, swaps and islands | fleet-day 1 | 1.28, 1,237 | 1.18, 808 | yes |
| copies left on islands | mid 1, 2, 3 | 1.18, 1.22, 1.17 | 1.13, 1.15, 1.14; 10% more bytes | yes |
| 30% of the wait from the sensors passed | mid 1, 2, 3 | 1.157, 1.190, 1.167 | 1.145, 1.154, 1.145; 5% more bytes | yes |
| looking one hub ahead, with a "lead" record | fleet-day 1, 2 | 1.158, 1.151 | 1.159, 1.149; 4% more bytes | no |
| stopping after the wait | fleet-day 1, 2 | 1.151, 1.149 | 1.159, 1.149; 2% fewer bytes | no |
| 60 s between islands | mid 1, 2, 3 | 1.126, 1.150, 1.134 | 1.145, 1.154, 1.145; 3% fewer bytes | no |
| a second nearest carrier for each island | mid 1, 2, 3 | | no change; 2% more bytes | removed |
| sensors know 4 carriers, not 2 | mid 1, 2, 3 | | no change; 8% more bytes | no |
| hubs 50 to 100 s worse count too | fleet-day 1, 2 | 1.159, 1.149 | 1.147, 1.141; 14% more bytes | as `ember-wide` |
| direct contact only, no islands | mid 1, 2, 3 | 1.14, 1.17, 1.15; 4.1 bytes a byte-hop | 1.30, 1.34, 1.30; 3.2 | as `ember-lean` |
| 128 to 1,024 copies | mid 1, 2, 3 | 1.145, 1.154, 1.145 | 1.167, 1.167, 1.153; 7% fewer bytes | 512 to 4,096 |

Only one of the model's four favourites paid. `ember-lean` has about the old default's waits for 30% fewer bytes.

Bulletins were first pushed to any partner whose own was 45 s older. Several partners pushed the same one, and on fleet-day
they cost as much as they saved. Now the staler side asks one partner, at 100 s: 149 MB became 22 on mid 1. Without them
fire-day takes 3 to 10% more bytes. I had meant them to be unsigned hints, which are simpler. But a hint spreads, so one
false mark would have stopped a flow's copies across a region for good.

Chance could do the same. A flow goes by 21 bits of a hash, so at a post with 200 flows about one new flow in 10,000 has
the name of an old one, whose mark is far ahead. Carriers with the bulletin would refuse its readings, so the post would never
list it. Reading the code found this, and no run did. Each bulletin now salts the names, for one byte, so a mistake ends with the next.

## What bounds it now

The model gives 1.07 and 457 s on fleet-day 1 to 3, and the node 1.14 and 700 s. I traced every sixteenth reading and
found the first step of the model's journey that the node had missed. No cause had more than a seventh of the loss. The largest
were final connections of 4 to 12 s. Some carriers bring 3,000 to 13,000 readings to one, and a chain of 1 Mbit/s
half-duplex radios passes about 150 a second. The floor counts no bandwidth.

With the field radios 19 times faster, mid 1 to 3 go from 1.13, 1.15 and 1.14 to 1.10 each, and the worst p99 from
1,132 s to 566 s. So about half of the gap to the model is physical. The rest is discovery and routes, a second or two each
time. On slow-day seed 2, radios 100 times faster take the ratio from 1.92 to 1.28: a carrier's radio is 86% busy
taking in ten readings a second.

Bytes and waits cannot both meet their targets this way. Three bytes a byte-hop leaves about 12 sends a reading once files and
control are paid for, and 7 of those are the last path to the post.

## Files that must cross the fleet

A file has at most four copies, and moved its last only to a carrier with less than half the wait. After a change of shift, when a
drone's post is no longer on its round, 12 of 32 files never arrived in five hours, and disks grew all day. Waits fall too gently
from one carrier to the next for that rule.

| the last copy moves on at | files delivered; mean wait | mid 1: mean wait; MB |
| --- | --- | --- |
| half the wait | 20; 4,390 s | 223 s; 3,694 |
| 0.7 | 28; 2,463 s | 205 s; 3,599 |
| 0.85, chosen | 29; 1,910 s | 200 s; 3,622 |
| any shorter wait | 30; 1,859 s | 200 s; 3,629 |

I had expected each move to cost bytes. It saves them, since the file then takes fewer long routes through sensors.

## Readings that never left

In `misleading-full-stores`, 28 of 18,000 readings were still on their way when the run ended. I suspected that hubs no longer
handed custody to a better carrier, and was wrong. They had never left their island, some for nearly an hour. Each hop toward a
carrier halves the share, even between sensors, and the way to the nearest carrier keeps turning round while full drones come and go. With no share
left, a reading could only wait for a live path.

Handing over the last share, as a file does, would fail when the way turns back through a sensor that has the piece and no share. So what
an island owes now goes on with no share, and is never copied again. All 18,000 arrive.

## A second round of tuning

Means over fleet-day 1, 2, 42 and 43, with [task depots](task-depots.md):

| | ratio | p99 | GB | kept |
| --- | --- | --- | --- | --- |
| 512 copies, rising to 4,096 | 1.153 | 673 | 14.9 | |
| 4,096 from the start, and no reading grounded | 1.147 | 643 | 15.0 | yes |
| and a carrier's wait follows the trend of the sensors that it passes | 1.139 | 620 | 15.4 | yes |
| the same with 32,768 copies | 1.138 | 604 | 16.1 | no: a bound above the fleet's size is none |
| 2,048 to 32,768, with readings left at the island's depot and collected from any side | 1.142 | 626 | 17.3 | no: it is 1.148, 633 and 15.4 without |

On mid, a hub had to be 15 s better for each sensor between: 6% fewer bytes, and a ratio worse by 0.007. Being freer with copies where waits
are long and meaner where they are short made the ratio worse by 0.01 to 0.02 and left the p99. All of these move along one curve.

On 30 new seeds of fire-day the mean ratio is 1.10, but seed 88 has 1.49. There 2,973 readings from one remote valley missed a single
hand-off, through an island, and waited 1,500 s for the next. So I had a node with no wait, a wait over 1,000 s, or news over 1,500 s old give
readings to every island and roaming hub, from 30 s of age. Seed 88 stayed at 1.48 to 1.50, and the mean of 24 seeds rose from 1.107 to between 1.114 and 1.124.
Why that hand-off is missed has not been traced.
