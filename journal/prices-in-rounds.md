# What a link costs in rounds, and whom to join

## The problem

Five meshes of `tests/bugs/test_meshes.py` passed on contention and failed on [rounds](rounds-against-old-cases.md). In `light.py` 135 and 6035, an order over
fading ground collapsed. Seeds 94 and 20121, and `carried.py` 72239, sent too many bytes.

## How it was measured

Each run was traced, and its bytes were summed by kind of datagram, by kind of record and by the true loss of each link. Seeds 135 and 6035 were used for tuning, at two to
seven *timings* each, which are the same mesh with other dice. One harmless change moves their bytes by up to a fifth.

In 135, over half of the frames' bytes crossed faint links, and there were 493 changes of sides. The nodes were then told the true loss of their links, in three ways.

| the nodes know | 135, kB at two timings | 6035 |
| --- | --- | --- |
| nothing | 4,068 and 4,356 | 1,970 and 1,461 |
| every link | 2,057 and 1,939 | 1,134 and 1,138 |
| every link, but only when they choose whom to join | 3,224 and 3,389 | 1,554 and 1,506 |
| only the links that they have used (and choose as below) | 2,164 and 1,941 | 1,155 and 1,275 |

So the first guess, that prices rose too slowly, was wrong. **They rose wrongly.** Each false rise deepened a whole branch, which then made new meetings, whose collisions raised further prices.

Every piece of evidence was then logged beside the true loss. On clear links and an idle channel, a third of the short frames in turns were given up, where the model expected 4%.
Overheard calls collided about 40% as often as it assumed. The log was replayed through 1,500 settings of the test. The old one raised the price of a clear link 61 and 18 times in the two meshes.
The best ones did so 1 to 5 times, and missed no more faint links. What mattered most was a long memory of a clear link, half weight for calls, and none for short frames.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| A link counts at its likely cost when a parent is chosen | 135, two timings, kB | 4,068 and 4,356 | 3,495 and 3,439 |
| Prices rise only on good evidence | the same | 3,495 and 3,439 | 2,248 and 2,359 |
| The node, too, chooses among sensors by likely cost | 94, two timings | 1,279 and 1,214 | 1,153 and 1,161 |
| A sensor in a hub's queue begins nothing with other sensors (with the rows before and after it) | 20121, two timings | 1,329 and 1,110 | 1,078 and 1,140 |
| A request for a fresh route is repeated six times more slowly | 94, two timings | 1,279 and 1,214 | 1,104 and 1,190 |
| A carrier's announced wait counts only while it calls | 100 children on LoRa, until all have given it up | 220 s | 120 s |

The third and fifth rows are within the noise. In 72239 a drone left with a wait of 190 s. A sensor probed it after 370 s and gave it up after 580 s, and meanwhile kept the island's route to it alive.

On 28 unused seeds of `light.py` from 81000, the first two changes left every verdict as it was. Nine sent over a tenth fewer bytes, and three over a tenth more.

**A price that never fell.** In the LoRa valley of `lora.rs`, about one timing in sixteen recovered late from its post's absence. Two sensors had taken the collisions of the cold start for a
faint link to the post. Calls did not count on a link that frames had failed, so they went through one relay for good, which its duty cycle could not bear. Calls now count again once 48 have come.
In a copy of that mesh, two timings of 16 went from 5,483 s to 3,914 s and from 4,168 s to 3,854 s, and none got over 15 s worse. Eight more drained by 4,123 s, against a limit of 4,530 s.

## What failed

The switches are in `experiments/prices-in-rounds.patch`.

- **Prices that rise sooner, with an end to faint meetings.** Seed 135 took 13,000 kB, and a quarter of its messages never came at one timing. Ending a meeting also ended the doubling of the wait for the next.
  With the better test, ending only the poorest gained nothing.
- **Counting the frames that a neighbour sends to others.** In the replay it told links apart better. In the meshes it gained nothing.
- **Choosing a standby by likely cost.** A whole camp chose its two most talkative sensors, which dismissed them again and again. Seed 81015 took twice the bytes.
- **A parent that prices its links,** and takes no strain from faint ones (`experiments/parents-judge-their-links.patch`). In 6035, nine tasks in ten took 190 s against 181 s, as a mean of six and seven timings.
  The range was narrower, at 172 to 213 s against 117 to 245.
- **A reported trail in place of a direct link,** and shorter calls on a poor link. Neither gained.
- **Giving way to a hub with urgent records too.** Seed 20121 took 940 kB, but an alert would wait for the queue.
- **Knocking no more at a post that has not been heard since the last try.** Seed 20121 was no better.

## What is left

**A few tasks of an order take over five minutes.** A trail is replaced only by a cheaper one, and was priced before its faint link was known. So tasks keep to ways that readings have left.

**Full meshes at 1% still collapse.** In `busy.py` 51, a road of 33 makes 143 meetings, and its readings are a seventh of the bytes that it sends. Neither fewer optional meetings nor a price that
ignores overwork ended a collapse in seeds 9, 51, 66 or 94.

**An alert from each of 24 LoRa sensors takes 89 to 146 s,** and an order to them 48 to 89 s. Every cell is then urgent, so none gives way. In the one run that was traced, most long frames to the post were lost.

**The LoRa grid** has 96.3% and 99.4% of its readings in time at 65 sensors, on two unused seeds, against 94.8% and 98.2% before. At 80 it has 78% against 64%. Others' changes are in those figures too.

**Borrowing can sustain itself.** In `light.py` 640021, a road at 3 kbit/s, the relays still held every probe and beacon in a lent turn minutes after the last reading. Those turns seem to keep the load above
the threshold for borrowing. It sent 264 kB, where contention sent 155 kB. Judging by the use of the air, and not by reservations, is the next thing to try.

| unused seeds from 640000 | kept | late | broken | collapsed |
| --- | --- | --- | --- | --- |
| `light.py`, 100 | 78 | 20 | 1 | 1 |
| `carried.py`, 60 | 55 | 5 | 0 | 0 |
| `busy.py`, 30 | 2 | 17 | 2 | 9 |

Eight of those nine are slopes of several hops. Four of them were played without these changes too, and collapsed alike.
