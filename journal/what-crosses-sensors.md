# What crosses sensors, and why offers stay

## The problem

On `frugal-day` the p99 over the floor was about 1,170 s for readings and 820 s for tasks, against targets of 350 s and 450 s. There were two ways of
copying, and [the newer one](logs-that-takers-pull.md) was off. **Both targets are still missed by far.** The means are a little lower, and there is now one way.

Below, figures are seconds over the floor. A *short day* has 2,000 s of traffic and 3,200 s of patrols. Short days 1 to 4 were tuned on. Chance alone moves
one day's mean by about 10 s, and its p99 by 200 s.

## Where the time goes

Each stored copy and each meeting was logged. For each second of a message's life, a sweep of the contacts gives the soonest arrival from all that hold it then.
That time only rises, and each rise is a chance that was missed. So the rises add up to the wait over the floor, and each has a path and a length.
These are two whole days, seeds 1 and 2, with offers under rounds at 313f14ce. The readings' median was 152 s, their 90% 640 s and their p99 1,416 s.

| the chance that was missed | readings: mean | share of the slowest 1% | tasks: mean | share of the slowest 1% |
| --- | --- | --- | --- | --- |
| A path to the destination was up, and the message was on its way or waiting | 75 | 5% | 24 | 2% |
| Such a path ended first | 66 | 4% | 64 | 30% |
| A carrier left no copy on a sensor | 70 | 65% | 43 | 64% |
| An island's reading did not reach a carrier | 23 | 26% | 0 | 0% |
| A load did not cross sensors to another hub | 11 | 0% | 10 | 4% |
| all | 246 | | 141 | |

On seed 1, in two thirds of the first row, the nearest holder was a carrier, and the path had 4.5 hops on modems. A carrier's channel was busy for only 21% of the time, and a sensor's for 6%.
So the air was not full. In the passes that we traced, a record of 700 bytes took up to 35 s for one hop, and a chain carried about 600 bytes a second. The link has [since improved](rounds-among-carriers.md).

## What each change gained

| change | engine and short days | readings: mean; p99 | tasks: mean; p99 | MB |
| --- | --- | --- | --- | --- |
| before | contention, 1 and 2 | 221; 998 | 96; 1,140 | 38 |
| copies over fast links beside a slow route, and no manifests from islands | | 219; 1,013 | 86; 1,118 | 35 |
| and loads cross to the post in parcels, with patterns by name | | 204; 913 | 80; 1,066 | 34 |
| without that crossing, and with it | contention, 1 to 4 | 210 and 198 | 92 and 83 | 32 and 31 |
| before | rounds at eb9278a1, 1 to 4 | 217; 978 | 133; 1,239 | 42 |
| all of those, and tasks with a slow route go to hubs over any link | | 205; 932 | 99; 1,084 | 38 |

The last row was better than the one before it on each of the four days, in both means. The names of patterns were not measured by themselves. A pattern has about 230 bytes, and a
load has about six readings of 35 bytes in each flow.

An island's manifests for far carriers took 2 MB of a short day, and brought at most 0.2 MB of readings. The rows above have none. But a carrier that stays for minutes does
get an island's backlog by them, so in the end they only wait until its route has been the same for 45 s. That will give back some of the saving in air.

## On unused seeds

These are whole days under rounds at eb9278a1, before and after. The build after had no manifests from islands at all.

| seed | readings: mean; median; p99 | tasks: mean; median; p99 | tasks missed; late | MB |
| --- | --- | --- | --- | --- |
| 65001, before | 204; 130; 1,165 | 162; 40; 1,321 | 29; 32 | 98 |
| after | 195; 117; 1,157 | 149; 34; 1,188 | 29; 19 | 86 |
| 65002, before | 190; 105; 957 | 117; 16; 1,591 | 19; 13 | 83 |
| after | 191; 105; **1,406** | 120; 15; 1,591 | 15; 12 | 81 |

**So most of the gain on the tuned days did not carry over.** What is left is 2% for readings and 4% for tasks, which is within chance. The worse p99 on 65002 was not traced.

The first 1,000 s of `fire-day` did not change. On `slow-day`, an earlier build took the readings from 142; 890 to 146; 878, and the tasks from 53; 1,172 to 59; 1,176, with 34 missed in place of 31.
`real-day`, `frugal-storm` and `frugal-fleet` were not played to their end, and no real node of 0.6.0 has met this one.

## What lost

| trial | engine and short days | without: readings; tasks; MB | with |
| --- | --- | --- | --- |
| Pulled logs | rounds at 313f14ce, two whole days | 247; 144; 78 | 678; 214; 124 |
| Readings of 400 s or more are left on islands | contention, 1 and 2 | 208; 78; 37 | 228; 91; 51 |
| Readings cross from hub to hub at a twelfth of the price | the same | 208; 78; 37 | 210; 86; 38 |
| A load's young flows cross without a manifest | the same | 208; 78; 37 | 206; 81; 38 |
| Tasks are dropped on islands of five or more | contention, 3 and 4 | 191; 87; 28 | 202; 67; 31 |
| | rounds at eb9278a1, 1 to 4 | 205; 99; 38 | 210; 104; 41 |
| Depots on those islands instead | `slow-day`, seed 65001 | 146; 59; 164 | 152; 50; 193 |

Logs had lost on readings under contention too, where they served tasks better. Under rounds they needed a round trip for every second of data, and filled the urgent lane with tasks
for islands. They were not played again after the link had improved. The drops of tasks under contention came together with the last change above, so their own gain is smaller than it looks.

The patches in `experiments/` are `pulled-logs`, `crossing-switches` and `tasks-dropped-on-narrow-islands`.

## Wrong guesses

- **The largest cause in the tail could be mended.** Two thirds of the slowest waits missed a copy on some sensor. But the floor picks that sensor with foresight, among a hundred that the carrier
  passes. Copies for all of them cost more than the one gains.
- **A load is mostly stale, so it needs a manifest.** Under a tenth of what crossed unasked had arrived already. Yet no more arrived that way: of 8,900 readings sent, 3,300 arrived, and
  with manifests 3,300 of 6,000. The chain's rate is the limit, and the rest was queued when the way broke.
- **The link's rules for crowds caused the stalls.** With the hush, the yielding of lanes and the limit on intake all off, two short days went from 260 s to 265 s.

## What bounds it

The model of [logs](logs-that-takers-pull.md) has a channel with no collisions, and contacts that begin in 1.5 s. With the product's sizes, no broadcast and 40% of the raw rate, its best policy
for readings gives a p99 of 1,022 s and 929 s on short days 1 and 2. The product has 832 s and 966 s. So **on this link no policy that we know lowers the readings' p99.** The model's means are 94 s
and 161 s, against 185 s and 245 s, so those are within twice that limit.

After the changes, under contention, the largest cause is a path of 13 hops in the mean, which is mostly up for under 20 s. It costs 63 s of the readings' 204 s, and a load needs a minute or more to cross it.
What is left to try is a carrier that broadcasts its tasks and its load, so that every sensor in earshot has a copy for the price of one.

A whole load could also be queued at a sensor whose own route to the post is fixed. That takes one hop, and would not need the carrier to stay. We put its gain at 5 to 10 s.
