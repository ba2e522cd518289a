# Comparing the policies

The aim was half or less of the best bounded scheme's time over the floor, for no more bytes. **Tasks meet the half
but not the bytes; readings miss it.** The table is at the end. All times here are means over the floor.

## Making the yardsticks fair

Spray and wait and PRoPHET assume that every node moves. Most of ours do not, and stand in islands several hops deep.
I tried each with and without our passing of readings toward the nearest carrier ("drain") and our swapping of tasks
between hubs through sensors ("bridge"). This was a first, denser draft of the scenario (30 carriers, 4 posts, 2 hours;
floor 83 s), on seed 4, which the published table does not use.

| scheme | MB | readings | tasks |
| --- | --- | --- | --- |
| spray, 32 copies | 172 | 10.2 s | 9.6 s |
| spray, 32, drain | 198 | 4.0 s | 11.5 s |
| spray, 256, drain | 199 | 3.8 s | 9.5 s |
| spray, 4,096, drain | 193 | 3.8 s | 9.9 s |
| spray, 256, drain and bridge | 203 | 4.0 s | 1.3 s |
| PRoPHET, time unit 1 s | 290 | 14.8 s | 10.7 s |
| PRoPHET, 30 s | 204 | 17.0 s | 10.0 s |
| PRoPHET, 1 s, drain | 323 | 3.6 s | 11.7 s |
| PRoPHET, 30 s, drain | 239 | 5.0 s | 12.5 s |
| ember, as it then was | 194 | 5.3 s | 4.3 s |
| epidemic | 1,043 | 1.4 s | 0.6 s |

I had expected the choice of carrier to matter most. It is the drain: with it, blind spraying beat ember on readings.
A comparison with textbook spray alone would have flattered us, so `spray-plus` (32 copies, drain and bridge) is
published beside it.

PRoPHET was unfair in two ways. With a time unit of 1 s it forgot a post in 27 minutes, and used a third more bytes
than with 30 s. And it exchanged tables only when a meeting began, so sensors that are always linked learnt nothing from
each other, where the RFC repeats the exchange. I gave it the drain in place of the repeats, which costs it no bytes
for tables. Its equations were right.

The draft had more carriers and posts for its ground than the fleet has, so I thinned it to the fleet's density. I also
halved its readings, since epidemic routing without notices had played only 1,870 of 7,200 s after four minutes.

## What the result says

- Ember's readings wait 32.5 s against 35.6 s for `spray-plus`, both at 173 MB. `ember-wide` has 26.3 s for 193 MB.
- Ember, `spray-plus` and PRoPHET all have a worst p99 of 442 to 454 s, and epidemic has 52 s. So what is left is not
  the choice among carriers. My guess, not tested, is that the floor leaves readings on sensors for a later carrier.
- With 24 carriers, 32 copies hardly bind. On the reference fire-day (1,000 nodes, seed 1, at the draft's commit) the gap
  for readings was no wider: ember 60 s for 526 MB, spray 79 s for 505 MB, and spray with drain and bridge 62 s for
  589 MB. For tasks it was 41, 166 and 183 s.
- The bridge, as it now is, harms `spray-plus`'s tasks (243 s against `spray`'s 36 s), probably by spending their 32
  copies near the post. Tasks are therefore compared with `spray`. Ember's tasks have a looser bound, one copy a hub.
- Both sprays broke the 30 s promise on one seed, with a task that was late from a holder.

The rows were not all played at one commit. Epidemic, and the other yardsticks without notices, date from before
posts' bulletins, which raised PRoPHET's bytes with notices from 209 to 251 MB. Ember with notices is from 5dd25d2, and
the rest from 155d0c9.

## Carriers that mislead

At 155d0c9, on each scenario's own seed. Ember kept every promise and delivered everything in all three. The figures
are measured; the mechanisms are read from the code, and I did not switch them off one by one.

| scenario | policy | MB | readings: mean, p99 | never arrived | tasks: mean |
| --- | --- | --- | --- | --- | --- |
| busybodies | ember | 177 | 183 s, 1,256 s | 0 | 2.3 s |
| | spray-plus | 106 | 703 s, 3,046 s | 1,635 of 6,400 | 4.7 s |
| shift change | ember | 112 | 32 s, 368 s | 0 | 10.7 s |
| | spray-plus | 101 | 32 s, 360 s | 0 | 15.8 s |
| full stores | ember | 299 | 460 s, 986 s | 0 | 26 s |
| | spray-plus | 185 | 797 s, 3,319 s | 3,873 of 18,000 | 22 s |

**Busybodies.** Sprayed copies end on drones that never go home, and cannot be split again. Ember ranks a carrier by its
wait for a post, not by whom it meets; its bound rises with age; and a much better carrier gets even a last share. The
mean wait, by the ten minutes in which a reading was taken, is 758, 746, 613 and 648 s, so nothing builds up. The p99 is
still two of the truck's round trips.

**Shift change.** The change comes at minute 40. Mean waits are 212, 213, 214 and 231 s before it, and 348, 343 and
332 s after, with four couriers fewer. There is no spike to recover from, and blind spraying does as well. History
fades over an hour, too slowly to be the reason. Rather, a carrier that looks worse still gets a copy of anything that
is a few minutes old, so false history delays a copy and never withholds it.

**Full stores.** A full drone refuses, the sensors keep what they owe, and the rising bound leaves a share for the slow
truck. Waits are 586, 603, 735 and 624 s, and the last message arrives at 3,155 s. The floor ignores storage, so
much of the 460 s cannot be had. Tasks still find room. This is ember's dearest case, at 1.6 times the bytes.

## With readings running downhill

The table was made again at 5e9c99b, all rows at one commit. The guess above was right: leaving readings on sensors, with swaps through
them, took ember from 32.5 s to 15.0 s, against 35.7 s for `spray-plus`. That meets the half, but at 107 MB against 89. `ember-lean`
has the bytes (91 MB) and not the half (33.7 s). The worst p99 is still 442 s, on one seed, for everything but epidemic routing.
Busybodies went from 183 s to 31 s.

## The result, for 0.2.0 on ideal radios

`scenarios/patrols.toml` has 300 sensors, 24 carriers and 2 posts, and sends 12,000 readings and 133 tasks in 90
minutes. The *floor* is the earliest arrival that the contacts allow; its mean is 224 to 363 s, by seed.

Times are over the floor. Means are of three seeds, and p99 is the worst seed's.

| policy | notices | MB on air | readings, mean | readings, p99 | tasks, mean | tasks, p99 | missed | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| epidemic | off | 2,298 | 7.8 s | 454 s | 0.4 s | 8 s | 0 | none |
| epidemic | on | 632 | 1.8 s | 16 s | 0.4 s | 8 s | 0 | none |
| prophet | off | 556 | 34.9 s | 443 s | 47.1 s | 1,071 s | 0 | none |
| prophet | on | 139 | 33.7 s | 442 s | 47.2 s | 1,071 s | 0 | none |
| spray | off | 166 | 54.3 s | 803 s | 30.7 s | 708 s | 0 | none |
| spray | on | 76 | 53.1 s | 803 s | 32.0 s | 708 s | 0 | none |
| spray-plus | off | 174 | 36.2 s | 449 s | 9.3 s | 338 s | 0 | none |
| spray-plus | on | 86 | 34.6 s | 443 s | 12.3 s | 546 s | 0 | none |
| ember-lean | off | 229 | 32.8 s | 442 s | 3.5 s | 166 s | 0 | none |
| ember-lean | on | 89 | 33.9 s | 442 s | 3.8 s | 166 s | 0 | none |
| ember-wide | off | 418 | 10.8 s | 441 s | 1.2 s | 72 s | 0 | none |
| ember-wide | on | 118 | 9.5 s | 441 s | 1.3 s | 72 s | 0 | none |
| ember | off | 399 | 13.6 s | 441 s | 1.2 s | 72 s | 0 | none |
| ember | on | 112 | 12.1 s | 441 s | 1.3 s | 72 s | 0 | none |

- **Copies explode without a bound.** Epidemic routing puts 6 times `ember`'s bytes on air, and 20 times without
  notices. Then it also waits 4 times as long as with them. It still loses nothing that it owes.
- **Readings** wait 35% as long under `ember` as under the best bounded scheme, `spray-plus`, for 30% more
  bytes. At equal bytes, `ember-lean` only matches it.
- **Tasks** wait a ninth as long as under `spray-plus`, and a third as long at equal bytes.

### Carriers that mislead

Readings' mean time over the floor, on each scenario's own seed:

| `scenarios/misleading-*.toml` | `ember` | `spray-plus` |
| --- | --- | --- |
| `busybodies`: drones meet everyone but a post | 28 s; all arrive | 580 s; 20% have not arrived by the end |
| `shift-change`: routes swap, and the best carriers park | 17 s; all arrive | 34 s; all arrive |
| `full-stores`: the quickest carriers have the least room | 454 s; all arrive | 764 s; 22% have not |

| fleet-day by policy, 0.2.0, worst of seeds 51 to 53 | readings: p99 over the floor; ratio | tasks: p99 over the floor | bytes a payload byte a hop |
| --- | --- | --- | --- |
| `ember-lean` | 1,112 s; 1.33 | 768 s | 3.2 |
| `ember` | 670 s; 1.17 | 202 s | 4.7 |
| `ember-wide` | 615 s; 1.15 | 123 s | 5.5 |

## The plot

![Mean wait over the floor against bytes on air, for each policy](policies.png)

It is of release 0.2.0, on `scenarios/patrols.toml` with ideal radios. Epidemic routing is quickest, but sends 6 times as many bytes as `ember`, or 20 times
without delivery notices. Under `ember`, readings wait about a third as long over the floor as under `spray-plus`, for 30% more bytes.
