# A tree of modems casts in common rounds

## The problem

On `firmware`, the last sensor had the file after 1,304 to 1,712 s, against a target of 1,000. [The first design](spreading-objects.md) sent waves of turns down the tree.
We logged every datagram and every reception of seeds 2 and 4, and found five losses:

- Readings took only 5% of the air at the first relays of a long chain, but those relays cast half as much as the hub and lost up to 40% of it. A reading was repeated against casts that its sender could not hear.
- Casts counted as load. Three casters in earshot stretched every back-off to as much as 15 frames, and left no free air, which cut the casts' own share.
- A relay that missed its supplier's turn had no turn of its own.
- A part that lacked a symbol waited 13 s at each hop to be told that it had been sent. Telling sooner took a hub with 12 customers a whole turn each time.
- One customer that was served over its lane took its hub's whole share, and the other nine got 8 parts in 300 s.

A turn of 11 frames holds about 9 casts. With four turns to a round, 113 parts of 22 casts take 520 s, and each hop adds about 6 s.

## What was tried

Each cell is the number of parts, of 113, that the poorest node had at 500 s, and then the readings' p99 in seconds. Chance moves the first by about 4.

| design | seed 2 | seed 4 |
| --- | --- | --- |
| waves | 23; 4.9 | 10; 8.1 |
| common rounds of three turns and a lull, for which readings wait; casts are no load | 25; 9.7 | 14; 12.1 |
| that, telling customers after 80 frames | | 19; 14.8 |
| four turns and a lull, and a caster changes its turn after heavy loss | 30; 14.0 | 20; 20.5 |
| four turns, no lull, and readings do not wait | 23; 4.5 | 15; 8.6 |
| four turns, and a reading waits for the turn of the supplier that it goes to | 31; 11.4 | 19; 15.7 |
| that, and customers see from the casts that a part is over | 35; 12.9 | 15; 14.9 |

Those figures told little about the end, so the last choices were made on whole runs. These are the seconds until the last sensor had the file.

| design | seed 1 | seed 2 | seed 3 | seed 4 |
| --- | --- | --- | --- | --- |
| waves | 1,056 | 1,242 | 1,262 | 1,734 |
| three turns | 1,048 | 892 | 1,007 | |
| four turns, with no drift between trees | 978 | 953 | 958 | |
| the same, with casts counting 40% toward the free air | | 880 | 1,071 | 1,094 |
| that, with turns of 9 frames | | 1,006 | 1,036 | |
| that with 11, and no reading waits for a turn | | 1,027 | 1,073 | over 1,280 |

We chose the fourth row. A frame there waited for turns through four tries, and one reading took 31 s, so it now waits through two. Seeds 60001 to 60005 then took 1,012, 1,011, 1,065, 1,065 and 1,231 s, which still misses the target.

## What it costs

Readings' p99 rose from 4 to 8 s to 10 to 13 s while a file spreads, and the slowest took 23 s. Without the wait for turns it stays at 4 to 8 s, and long chains are as slow as the last row shows.
One to three meetings end needlessly in a run, where none did on seed 4 with waves. Those that we looked at had a parked carrier at one end, where four silent tries end a meeting.

## What failed, and wrong guesses

- **A lull for readings** (`experiments/casts-with-a-lull.patch`) seemed the clean way to keep the two apart. Every relay of a chain then sent at once, and collided with the one two hops away. In the supplier's own turn, the link is already clear.
- **We expected trees to need a drift against each other,** so that they would not overlap for good. Changing turns does that job, and the drift undid it.
- **All simulated hubs start together,** so rounds that were counted from the start lined up by accident. A tree now counts from its first cast, which made no clear difference.
- **A share that falls with the square of the free air** left a LoRa valley with one part of seven, where it had five. Slow modems now count casts as load, as before, and their frames wait for no turn.
  A file still makes readings late there: their p99 was 74 s before and 96 s after, on one seed.

## What is left

Twice in the first four minutes, the issuer asks after every stub. Each signed answer takes 180 bytes, so the 50 behind one relay fill its chain for about 20 s.

## Tests that changed

`a_long_chain_carries_over_a_tenth_of_the_rate` builds the same chain with a shared function.
