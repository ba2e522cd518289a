# Rounds in full meshes

## The problem

Of the 20 meshes of `busy.py` that were first played on [rounds](rounds-in-trees.md), nine collapsed. A LoRa grid of 60 often
never recovered from its start. Meshes of over 128 children at 50 kbit/s could not be simulated at all, since a call overran the MTU.

## How it was measured

Each run was traced, and its airtime was summed by kind of datagram and of record, and by the true loss of each link. Seeds 1 to 60, 66, 94 and 103 of
`busy.py` and seeds 1 to 3 of the grid were used for tuning. Each figure is one run, and a harmless change can move a share by 10 points or more.
Builds were slow, and other changes to rounds went in meanwhile, so the rows below say which changes were measured together.

## Where the air went

| mesh | all airtime | records | the cause of the rest |
| --- | --- | --- | --- |
| seed 9, a road of 70 at 1% | 1,030 s | 155 s | 279 meetings, each crossed by every advert. A signed receipt for each reading |
| seed 19, roads at 3 kbit/s with fading links | 9,900 s | 1,600 s | Nearly half of the frames' airtime was on links that lose 30% to 95%. Only 5% to 20% collided |
| seed 66, after its post's absence | 920 s | 140 s | Sensors copied everything to each other, and then knocked for ever with no airtime for an offer |
| a grid of 60, in its first 100 s | 150 s | 20 s | The outer ring drowned the post's calls, so that 4 to 8 of the inner 20 had joined |

So the guess that one overhead grows with the backlog was wrong. There were a dozen, and they fall under three principles.

1. **Nothing that is only late or quiet is evidence.** A neighbour that was first heard late passed for one that moves. A flow with a long period passed for one that had stopped.
2. **The inner ring goes first.** What the outer ring does before the inner one has routes only delays those.
3. **A meeting is paid for ever after,** in adverts, probes and bookings. So it is made only for a gain that is known.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Sensors give way while a hub is joined | grid of 60, three seeds, in 30 s | 45%, 71%, 49% | 95%, 98%, 98% |
| An idle meeting books no turns, and a relay that borrows awaits no lull (together) | the same, later | 74%, 88%, 96% | 99.4%, 98.3%, 99.1% |
| A lent turn counts as 70% busy, not 94% | grid of 70 | 98.4% | 99.2% |
| A round beside urgent data has room for the first in line | seed 48, readings that never came | 371 | 0 |
| Fixed sensors that are heard late are not roaming (with the changes before it) | seed 94, the same | 312 | 0 |
| Links are priced by a test of likelihoods | seed 19, share of frames' airtime on links that lose over 30% | 47% | 17% |
| No shortcut over a link that is unproven (with giving way) | seed 19, never came | 1,241 | 348 |
| Relays that are short of airtime cost a hop more (the first version, against none with slower lookups) | seed 9, never came | 281 | 120 |
| Losses in open time count less, and calls clear no link that frames have failed | grid of 30 with 400 ms of jitter, in 30 s | 69% | 99.6% |
| Shortcuts are rationed | grid of 60, three seeds | 78%, 66%, 93% | 74%, 88%, 96% |
| Patience grows with the period | road of 3, a reading in 450 s: bytes of receipts for each of readings | 1.5 | under 0.5 |
| Relays report those behind them, all gossip but lookups is talk, and probes share one budget (together, with others' changes) | seeds 9 and 49, never came | 149, 832 | 42, 347 |

The empty rounds were a livelock. A failing child had urgent data, which cut each round to one second. The first in line needed 1.16 s, and nobody passes the first in line.
So the mast gave no turn for 900 s.

## What failed, and wrong guesses

- **Calling a relay overworked when its savings are low.** A start drains everybody's, so prices changed 2,099 times in seed 9, and meetings went from 279 to 443.
  The airtime of its frames toward the post is steadier.
- **One rate of collisions for all datagrams.** Casts, sleepers and open time all passed for faint links, and routes flapped.
- **Keeping a flow's period in the flow.** A flow that has been emptied is forgotten, which is just the case of a long period. Its numbers and the uptime give the period with no state.
- **Less back-off.** The relays of seed 19 wait for 5 to 25 s on a channel that is 30% busy. But with a sixteenth of the strain, 528 readings never came in place of 317, and with no rests 2,078.
  With no limit on intake, seed 49 went from 739 to 1,161.
- **Gathering for 5, 9 or 11 s in place of 7.** None was better at 70 or 80 sensors on most seeds.

## The hub's channel in a grid

These are the seconds of each 30, at 80 LoRa sensors. The limit counts 46 bytes a reading on each of its hops, in full frames, with all hops on one schedule.

| | seconds |
| --- | --- |
| frames to the post, 45 of them | 8.6 |
| the outer ring's frames, 48 | 6.7 |
| relays' calls, 26, and the post's, 9 | 4.7 |
| idle at the ends of turns, which relays ask for to be safe, and the post's gaps | 7.1 |
| other idle time, mostly the modems' delay | 2.9 |
| the limit: 80 readings in full frames, and 52 in frames of their own | 13.3 |

The schedule takes 2.3 times the limit, and is full at about 80 sensors, where a start's backlog never drains. Ending the last turn of a round early would save about 1.2 s.
For 80, a lent turn must end when its holder says so, in the middle of a round too. Or the outer ring must send during other relays' turns, which needs a map of who hears whom.

## Results

The first four rows are from seeds that were not used for tuning, just before the last change to residents. The others are from seed 1 and an earlier build. They
have ten minutes of readings, so their second half still shows the start.

| case | result |
| --- | --- |
| `busy.py`, the 17 of seeds 201 to 220 that ended in time | 2 kept, 10 late, 2 broken by a saturated radio, and 3 collapsed. The last five are all at 3 kbit/s |
| LoRa grid of 65, two seeds; and of 70 | 99.4% and 99.3% in 30 s, with a median of 9 s, a 90% of 16 s and a last of 52 s; 97.4% |
| LoRa star of 150 | 99.9% |
| LoRa star of 15 at 1% | 99.8%, but a source refused readings for over 30 s |
| 50 kbit/s camp of 250, and of 600 | 100%; and 96.6% with a median of 1.6 s, since its start took 306 s |
| 50 kbit/s grid of 250, and of 400 | 100%; and 91.8% with a median of 6.3 s, since its start took 369 s |

Seeds 9, 19, 21, 49, 51, 66 and 94 still collapsed when they were last played. In seed 21 the readings that never came went from 231 to 8, and back to
163 after the prices were steadied. So rationed shortcuts and slower verdicts on links have a cost on fading ground.

## What bounds the misses

**Long roads at 3 kbit/s, or at 1% to 2.5%.** Records are still only a quarter of the airtime. A relay that has run out sends frames of 59 to 119 bytes, and empty ones to say that it must wait.
It also passes receipts down while readings wait to go up. Next, it should save up for whole frames, and be frugal however few children it has.

**A hub that returns under a duty cycle.** The first sensors to join become relays for their islands. A relayed flow costs the hub a query's answer, a full custody signal and a signed receipt,
which is about as much as a join, and it does so again and again. In seed 94 the hub spent 27 s on joins and 48 s on other calls in the 900 s that the joins took. Next, a sensor that is in a hub's queue should send no readings by a neighbour.
