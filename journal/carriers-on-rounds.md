# Carriers on rounds

## The problem

[Rounds](rounds-on-modems.md) were built for one fixed cell. Under a drone they were no better than contention: a minute over 100 sensors
at 50 kbit/s collected 816 readings, against 907. A load crossed five sensors at 150 to 500 bytes a second, against 800. On `frugal-day`,
the slowest readings wait for just those two things.

## The limit

A full frame takes 43 ms and holds 223 bytes. No radio may be busy for more than 87%, so a cell carries at most 4,500 bytes a second, and a
chain a third of that. A modem pauses for up to 16 ms after each datagram of its own, which leaves one sender 3,800. A join with its certificate and
hellos takes about 0.14 s. So a minute over 100 sensors has 46 s for readings, or 207 kB. With 5% of calls and 5% of frames lost that is 187 kB,
or 5,400 readings of 34.5 bytes.

## How it was measured

*Link* figures are from the link's test mesh, with no node, as means over seeds 1 to 6. A *chain* names each hop by its sender: `d` for a parent
and `u` for a child. A *trickle* is a drone that comes to a new sensor every 7 s, and its figure is the wait for the drone's first record.
*Pass* figures are from `sim`: sensors on a grid have an hour of readings and no post, and one drone hears them all. All these were tuned on. Other
changes to rounds went in at the same time, so each row compares two builds that differ only in that change.

## What each change gained

| change | case | without | with |
| --- | --- | --- | --- |
| A turn of one frame is no late answer | link, chain `dd`, B/s | 700 | 1,550 |
| Tails | link, one hop `d` | 1,770 | 2,930 |
| | chains `du` and `ddddd` | 800, 230 | 1,370, 530 |
| Short rounds | trickle on a full channel | 13.7 s | 2.8 s |
| A certificate goes ahead of a beacon | the same | 35 s | 4.3 s |
| A carrier beacons every 16 frames, not 96 | idle trickle | 1.1 s | 0.8 s |
| A long gap after a burst, amid other bursts | link, two hidden drones over 10 sensors for 20 s | 27 kB | 53 kB |
| A child pulls a whole burst ahead | link, 100 sensors for 60 s | 140 kB | 148 kB |
| No long turns while others find no room in the call | the same | 133 kB | 148 kB |
| A knock holds the floor until its first frame | chain `duuuu` | 650 | 720 |
| A hub's window doubles while its rounds fail amid bursts | three hidden hubs, share of the rate | 0.37 | over 0.4 |
| Sensors shut their normal lanes under a carrier | pass over 30, and over 100 | 1,267, 0 | 3,306, 1,404 |
| Their windows grow with the square of their neighbours | pass over 100 | 1,404 | 2,475 |
| Backlogs keep part of a call that joins would fill | pass over 100, two seeds | 2,347, 3,140 | 4,436, 4,078 |
| The same | LoRa, 120 s over 100 | 890 | 309 |

The last change costs LoRa two thirds. A join there takes 2.5 s, so a short pass does best to meet few. It was kept because each sensor that is
met gets its tasks, and because the fleet's radio is the quicker one.

Three faults came to light on the way. Each turn of one frame counted as late, so the allowance for the modems' delay rose to 2 s wherever no other cell was heard.
A child took the answer to an earlier frame for the answer to its knock, so an alert could wait 25 s for its next ordinary turn. And 28 tries could fail
before the first answer was due, on a quick modem with a long delay.

## What failed, and wrong guesses

- **The link alone misled.** With bursts and no hush, the link's own pass rose from 91 to 148 kB, and the node's fell from 816 readings to none. A sensor
  that had yet to join sent its backlog to a neighbour that had, in bursts that the drone could hear and their senders' parents could not.
- **Shutting only the normal lanes.** News of routes and probes still made 100 datagrams a second in a dense island. Those drowned the drone's calls, so the
  sensors took the floor for open. A window as wide as the crowd did not end that.
- **Wide gaps for a crowd of joiners.** Knocks came three times as fast as calls could answer them, and their answers left no room for turns. The pass got 114 kB,
  against 148 kB. The call is what bounds joining, at two joins each.
- **Letting a backlog keep its place,** so that fewer records would be cut off when the drone left: 4,436 and 4,078 readings, against 4,309 and 4,239.
- **A narrow first window for a carrier's joiners** gained nothing in a trickle, and cost two hidden drones a seventh.
- **Reserving only the start of a tail** at those who hear the call, in case it is called off, changed no chain by more than 5%.
- **A fixed window of 8 to 32 slots for hidden hubs** left three of them at 0.33 to 0.36 of the rate.
- **Tying the long gap to any other cell that is heard** cost a drone a quarter of its time, for a few stray knocks.

None of these came to more than a few lines, so no patch is kept.

## Results

These passes are on seeds that were not tuned on.

| pass | contention | rounds |
| --- | --- | --- |
| 60 s over 100 sensors at 50 kbit/s | 266, 581, 607 | 3,825, 4,099, 4,266 |
| the same with two drones that cannot hear each other | 693, 1,138 | 1,666, 2,351 |
| 60 s over 30 | 2,300 | 3,600, which is all |
| 20 s over 10 | 617 | 1,200, which is all |
| LoRa, 60 s over 10 | 93 | 361 |
| LoRa, 120 s over 100 | 0, 47 | 318, 323 |

Of 40 meshes from `carried.py`, from seed 8000, 35 kept every promise and 5 were late. Four of those were heals of three hops or more.

**`frugal-day` did not gain.** These are for seed 1, in seconds over the floor, with pulled logs off.

| engine | readings: mean; p99 | tasks: mean; p99 | tasks missed | MB |
| --- | --- | --- | --- | --- |
| contention | 148; 940 | 62; 759 | 11 | 75 |
| rounds, before | 187; 1,188 | 146; 1,128 | 23 | 72 |
| rounds, with these changes and the others of that time | 219; 1,332 | 126; 1,124 | 26 | 89 |

`frugal-storm` was played only before the changes. Its backlog drained in 1,201 s, against 390 s under contention.

## What bounds the misses

**The pass** is at three quarters of its limit. Joining takes the first 25 s, in which rounds are half full. About 42 bytes cross for each reading, partly because a
sensor also hands over its neighbours' mirrors, and a run that the drone has only part of is wasted.

**The day** is bound by talk, not by backlogs. In a trace from shortly before the last changes, half of the contacts took over 1.9 s to begin, and a tenth
over 12 s, because manifests and lookups filled the carriers' calls. The link's own bytes were 49 MB, against 29 MB under contention. Each short record from a parent costs
a call and a turn, with 45 ms of delay between them. A join now goes ahead of such data, and relays no longer borrow turns from a passing carrier,
but neither was measured by itself. The hush was never measured on that day, where islands are sparse, and may well cost more than it gains there. Try that first.

Access by rank and broadcast were not built. The plan was one more rank for a lane that holds only spares, and casts inside a parent's round.
