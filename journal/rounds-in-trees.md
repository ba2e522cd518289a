# Rounds in trees

## The problem

[Rounds](rounds-on-modems.md) served one cell well, and a mesh of several hops badly. On a LoRa road of 12 hops, 44% of readings
took under 30 s, where contention had all of them. A LoRa grid held 40 sensors, and one of 70 left readings undelivered. Of 30
lightly loaded meshes, 15 kept every promise.

## How it was measured

Cells are as in that entry. Tuning used seeds 1 to 3, with 20 to 30 minutes of readings, so the second half still shows the cold
start. The light meshes were some of the first 70 that have several hops. Each figure is one run. A full grid is chaotic, and
one harmless change can move its share by 30 points, so only differences that showed on several seeds were believed.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| A relay does not pause for 3 s on a busy channel | road of 12, in 30 s | 45% | 100% |
| An answer goes before the forwarding | the same, p99 | 27 s | 13 s |
| Short frames are sent again with no knock, and answers do not wait for the floor's rest (together) | the same, mean | 6.8 s | 2.8 s |
| Only a parent that takes bookings has its next call kept clear | nine sparse meshes, geometric mean of the waits | 6.8 s | 5.8 s |
| No meeting that brings no shorter route, second disk or destination | the same | 6.8 s | 5.7 s |
| Data in a call is sent again without a poll | the same | 6.8 s | 6.6 s |
| A relay takes in less than it passes on | grid of 40 at ten times the load: readings; median alert | 1,748; 244 s | 2,398; 67 s |
| No island forms while neighbours join a hub (measured with no islands at all) | grid of 60, two seeds, in 30 s | 32%, 23% | 98%, 74% |
| A rest in proportion to airtime, under strain | the same | 32%, 23% | 86%, 87% |
| No mirror behind a queue (measured with three turns' wait) | grid of 60, three seeds | 41%, 33%, 35% | 67%, 85%, 89% |
| Urgent windows are bounded in real time | road of 6 at ten times the load, median alert | 25 s | 14 s |
| Turns are borrowed from a load of 50%, not 25%, and a turn that was too short is followed by a longer (together) | light road of 31 with fading links | 90% | 99.4% |

Three smaller changes had no gain beyond the noise when tried alone, and were kept for what the traces showed. A child pulls four
frames ahead, so that it asks for its whole backlog. It books for a relay's pace, and for six bytes more. A node that loses its
route forgets its neighbours' depths, since 26 sensors otherwise began 150 joins with neighbours that had lost theirs too.

Two livelocks were found in lent turns. A call could take all the time that the acknowledgement of its data needed, so that it
never went. And one short urgent turn in each round left too little for a lent one, behind which everybody waited for 819 s.

## What the collapse was

The first guess was that the hub's schedule wasted too much. It does waste, but the collapse came from the outer ring. That is cut
off for a minute while the inner ring joins, so it formed an island, with mirrors, copies and meetings whose parent was the further
node. Those cells then sent for 77 to 92 s in every 30 s, and drowned the post's calls at the relays. Joins failed, so the island stayed.

## What failed

- **No lent turns.** A grid of 40 had 81% in 30 s, and one of 50 had 44%, against 100% and 98%. Fitting relays' rounds into the hub's gaps was
  only reckoned, at about 45 sensors.
- **The rest everywhere.** It took a light road at 3 kbit/s from 99% to 81%, and halved what an overloaded road carried. With the
  rest only near lent rounds, a slope of 24 collapsed before any turn was lent. So a full channel with many neighbours counts too.
- **Borrowing from a load of 50% everywhere.** A grid of 60 then took longer to recover from its start, and its readings still took 37 s
  after 1,000 s. Among more than 16 neighbours the threshold is 25% again. The results below are from before that.
- **Lower thresholds for a faint link.** At 50% and 75%, collisions passed for fading, and the road of 12 fell to 19%. Counting only
  the loss beyond the clearest neighbour's was safe and gained nothing (`experiments/price-beyond-the-clearest.patch`).
- **A dearer price for a meeting whose parent is the further node.** The grid of 60 was no better.
- **A slot of shorthand for stale runs,** which otherwise lose 31 bytes each time that they alternate with fresh ones. No gain
  showed (`experiments/slots-for-stale-runs.patch`).
- **Gathering for 10 or 12 s, and putting acknowledgements off to the next lent turn.** Neither was better on most seeds.
- **Probing a parent before offering its route, ending idle meetings, and random times within a slot.** None gained.

## Results

These are from seeds that were not used for tuning. The light meshes and the first grid of 55 are from just before the last row of the table above.

| case | result |
| --- | --- |
| LoRa grid of 55 | holds on 2 seeds of 2, with a p99 of 22 and 24 s |
| of 60, and of 65 | 97.5% and 98.9% in 30 s, and 97.8%. All arrive |
| LoRa road of 12 | 99.7% in 30 s, p99 15 s. Contention had 5 s on another seed |
| 23 light meshes | 16 kept, 7 late, and none collapsed |
| `lora-valley` | p99 of 41 s for readings and 13 s for tasks. In a like grid, only the first two minutes' readings are late, and the p99 is then 11 s |
| grid of 40 at ten times the load | alerts take 20 s at the median, and up to 172 s |
| road of 6 at ten times the load | 43 s, and up to 151 s |

With the final code, the grid of 55 held on two seeds (p99 23 and 25 s), that of 60 on the one that was tried (26 s), and the road had a
p99 of 7.6 s.

Three full meshes of several hops at a duty cycle of 1% all still collapse.

## What bounds the misses

**The grid.** Lent turns put every hop on one schedule, with no reuse of space. At 60 sensors the post gives out 23 s of each 30 with
its guards, and its calls take 2 s more. A relay's turn costs about 330 ms beyond its readings, and a dozen relays take 30 turns.
For 80, relays must take far fewer turns, or the post must get back what they leave unused. That needs a turn that ends when its
holder says so.

**Duty cycles.** With over 130 s between readings, each has its own signed receipt. A relay at 20 kbit/s then spends 139 ms on a
reading, of which 73 are for that receipt, where a planner allows 43. The shortest routes also funnel: on a road of 70, a dozen relays
spent over half of their allowance while most neighbours spent a tenth. Contention raises the price of a relay that is short of
airtime, and rounds do not.

**Alerts in overload.** A relay's child cannot hear the hub, so most of its knocks meet another's turn. Then the relay must knock too.
Nothing makes a cell give way to another cell's urgent claim.

**The loss in seed 5000002565.** A sensor at 1% has 77 frames of airtime before it burns, and must copy 47 frames of tasks. A tenth
are lost, and three tenths come up to 20 s late, which rounds take for lost. So it needs about 75, with nothing to spare for a
truck that passes. Nothing here was enough for it. The seed has passed since backlogs have gone in bursts, but the margin is
as thin, and no test pins it. Taking late frames is the next thing to try.
