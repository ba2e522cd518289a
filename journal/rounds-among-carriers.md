# Rounds among carriers

## The problem

On `frugal-day`, [rounds](carriers-on-rounds.md) were slower than contention, though the carriers' radios were idle for four fifths of the time. A load of 1,200 readings
in 60 flows crossed two hops in 74 s and four in 135 s, against 43 s and 75 s.

A *short day* below has the field of `frugal-day`, with 1,500 s of traffic and 2,400 s of patrols. A *brief day* has 900 s of each. Waits are in seconds over the floor.
Seeds 1 to 3 were tuned on. Other changes to the link and the node went in at the same time.

## Where the time went

Each record was timed from when the node had it until its neighbour did, while the two were in earshot. These are the median, mean and 90% on one brief day, in seconds.

| | contention | rounds, before | rounds, after |
| --- | --- | --- | --- |
| earshot to a meeting with a carrier | 2.8; 4.8; 9.0 | 2.0; 6.2; 17.4 | 1.5; 3.6; 8.7 |
| hub to sensor, urgent | 0.2; 0.8; 2.0 | 0.4; 2.0; 5.0 | 0.3; 1.0; 2.2 |
| hub to sensor, normal | 0.1; 1.1; 3.2 | 0.3; 1.8; 4.5 | 0.2; 1.3; 3.5 |
| sensor to hub, urgent | 0.1; 0.9; 2.6 | 0.5; 1.8; 4.5 | 0.5; 1.3; 3.4 |
| sensor to hub, normal | 0.2; 1.5; 4.3 | 0.9; 3.3; 8.4 | 0.7; 2.1; 5.6 |
| sensor to sensor, urgent | 0.1; 0.5; 0.9 | 0.2; 1.7; 3.3 | 0.1; 0.5; 1.2 |
| sensor to sensor, normal | 0.1; 0.7; 1.7 | 0.3; 3.8; 5.8 | 0.2; 0.9; 2.5 |

So the nodes mostly waited. Between 7% and 14% of calls collided, and each loss was dear.

- A hub took turns that were missed by children long gone for collisions, and then kept silent for up to 6 s.
- A long turn whose call was lost held the floor for 0.6 s, with a gap of 0.2 s after it, and then shrank to one frame.
- A turn for an acknowledgement had 26 bytes, so nearly every answer needed a second exchange.
- A missed acknowledgement made a parent send its whole tail again. That was a quarter of a drone's bytes.
- The hush shut the very lanes by which a load crosses to another hub.

## The limit for a chain

The load is 54 kB on each hop: 19 kB of tags, 14 kB of patterns, and the rest bodies and heads. About 12 kB of notices, queries and answers go with it. A radio that is 87% busy
carries 4,500 B/s in full frames. Two hops share one radio, and of three or more only every third can send. So the limit is 29 s for two hops, and 44 s for more.

## What each change gained

The figure is the last arrival over two and four hops, on seed 1. Each row includes those above it.

| change | two hops | four hops |
| --- | --- | --- |
| before | 74 to 93 | 133 |
| no hush, intake or yielding; a tail goes on if any frame comes | 79 | 137 |
| rounds end with their last frame, the last turn is wide, an unused long turn is cut, and hubs back off briefly | 71 | 110 |
| a tail's calls are 9 ms apart, not 16 | 60 | 117 |
| a missed turn repeats only its own call | 54 | 115 |
| the gap after a tail is left to the child's other meetings, and holds allow for a call with data | 52 | 114 |
| windows are no wider than the neighbours could fill | 51 | 99 |
| the call before a tail is short, and every burst amid others has its gap | 48 | 98 |

Single runs differ by about 10%, so only the steps together are certain. The second and third rows change several things at once, and were not taken apart.

| three short days | readings: mean; p50; p99 | tasks: mean; p50; p99 |
| --- | --- | --- |
| contention, with the node as it was before | 195; 46; 1,220 | 79; 11; 1,021 |
| rounds, before | 247; 67; 1,284 | 147; 31; 1,372 |
| with no hush | 254; 68; 1,301 | 168; 33; 1,546 |
| with no back-off or restraint of any kind | 251; 69; 1,221 | 180; 41; 1,386 |
| with the changes above, and the hush only for crowds | 199; 51; 1,221 | 109; 17; 1,177 |

On two brief days, readings then went from 110 s to 97 s with these: carriers take bookings only from 32 children, 32 may join unasked, first windows at a carrier are narrow,
and sparse islands meet all their links.

## What failed, and wrong guesses

- **The hush was the first suspect,** and turning it off gained nothing while the rest stood. Once the rest was mended, a hush from 14 children doubled the wait between sensors.
- **Removing all restraint** took 70% more bytes and gained nothing. With milder changes of that kind, a quarter of the frames in carriers' turns collided, against a tenth.
- **A hush that waits for 20 children** left passes over 100 sensors with 0 to 374 readings. A dense island drowns the joins before the carrier has that many.
- **No bookings at carriers below 70 children** cost that pass a quarter.
- **Leaving a turn unused while another cell has the floor,** as RTS and CTS would, slowed two hops by a sixth.
- **Rounds of 6 frames** in place of 12 shortened no wait.
- **Carriers that reply at once,** as sensors do, gave 193 s for readings and 110 s for tasks on the short days, against 194 s and 100 s. Contention with that node gave 191 s and 67 s.
- **Shorter gaps, bursts of 15 frames, no intake rule and narrower windows** each moved four hops by 7% or less. So did letting a relay of two children give a burst to one that has
  not just spoken. All five together gave 89 to 99 s against 103 to 105 s. They were left out, since their cost to alerts on full roads was not measured.
- **Pacing talk by real airtime,** narrower windows and no allowance for turns in the node's timers were tried together. The result was within the noise, and they were left out.

The first switches are in `experiments/rounds-among-carriers.patch`.

## Four faults

- **Data was never sent again.** A parent that owed an answer put data in it with no turn, trusting the child to ask again. But a later frame of the child's had ridden on a
  turn, and awaited nothing. A chain stalled for 90 s.
- **A parent gave no turns for ever.** Beside urgent data, a round was cut to fit another claim than the one that was first in line. It showed at 3 kbit/s.
- **Two sensors with a stream left no open time,** so a drone's first beacon waited for 29 s. One burst in three now has a long gap, as one tail in three had.
- **The last frame of a round counted as late** whenever the holds before it had been rounded down, which cost a long entry.

## Results

Nothing was tuned on these seeds. The days were played before the last mending of the scheduler, with the same node on both engines.

| whole `frugal-day` | readings: mean; p50; p99 | tasks: mean; p50; p99 | tasks missed | tasks late | MB |
| --- | --- | --- | --- | --- | --- |
| 83001, contention | 160; 46; 1,256 | 80; 9; 933 | 12 | 0 | 73 |
| 83001, rounds | 174; 52; 1,256 | 101; 12; 1,349 | 15 | 1 | 95 |
| 83002, contention | 191; 72; 1,077 | 65; 11; 830 | 13 | 4 | 97 |
| 83002, rounds | 177; 72; 1,013 | 79; 13; 829 | 12 | 9 | 117 |

| 1,200 readings, on three seeds: half; the last | limit | contention | rounds |
| --- | --- | --- | --- |
| two hops | 29 | 27 to 32; 42 to 45 | 29 to 31; 47 to 52 |
| four hops | 44 | 46 to 55; 72 to 76 | 58 to 60; 97 to 99 |
| six hops, one seed | 44 | 55; 90 | 73; 125 |

A drone's 60 s over a grid of 100 sensors with weather readings collects 3,442 to 3,641. It collected about 3,050 before, on two other seeds.

`frugal-storm` drained in about 600 s, where it took 1,201 s before and 390 s under contention. A storm of 80 sensors has a p99 of 227 s against 219 s. Of 40 meshes from
`carried.py`, from seed 8000, 34 kept every promise. Both were played before the last changes for carriers. One saturated a radio. Three were late around a truck with 37 to 87 sensors, and two in heals of three hops.
After those changes, 19 of 20 meshes from seed 83000 kept every promise, and 83002 saturated a radio of 3 kbit/s. With 5 ms of jitter, a LoRa star and a camp of 150 hold,
as do a star of 900 at 50 kbit/s and the stars of 15 and 230 at 1%.

## What bounds the misses

**The p99 of the day** is the same on both engines, and mostly the same events. The link no longer sets it.

**Tasks** win or lose races of about ten seconds, over five to ten hops. A hop takes 0.3 to 0.5 s in the median, where contention takes 0.1 to 0.2 s, since what is urgent waits for a round
to end and not for a frame. Rounds also carry 60% more lookups, which rank with tasks. Why they do has not been traced.

**A chain** of four hops takes about 95 s. Each middle hop sends 70 to 80 kB forward and 22 to 26 kB back, so three of them need 54 s of air. The rest goes to the 40 ms
that each exchange loses in the modems, and to calls that collide because no node knows which of its two neighbours will speak next. The reverse traffic is mostly notices of 73 bytes, two for each flow.

**A pass** over 100 sensors has frames on air for 33 s of its 60, which is 171 kB, or 52 bytes for each reading that arrives. Each sensor costs a hello, a pattern of 230 bytes,
and the half of a run that is cut off. That is a third of the bytes. To collect 5,000 readings, a drone would have to meet about half of the sensors and empty those.

**Shorter readings, broadcast and access by rank were not built.** A tag of 8 bytes would save a sixth of a run, but runs are under a fifth of the modems' bytes on the day. It also needs a second cipher that
every post must know before any source uses it.
