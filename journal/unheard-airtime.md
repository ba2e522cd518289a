# Keeping a modem under 90% when it cannot hear what keeps it busy

## The problem

"Radio saturated" was the commonest failure on [rounds](rounds-on-modems.md), and each change of timing moved it to other seeds. A radio is busy with
the first datagram of each collision and with each that is lost, and its modem reports neither. A node counted what it had heard, and one frame more.

Seeds were too rare to tune on, so 1,600 small workloads were drawn. Half are *camps* of 6 to 60 sensors that start together. Half are *backlogs* among 2 to 6 nodes. Most are at 3 or
5.5 kbit/s, a seventh have preambles of 270 ms, and they have up to 30% loss and 400 ms of jitter. Their traces showed four causes.

| cause | cure |
| --- | --- |
| Two frames of one burst are lost, and only one is allowed for. | A silence in a round with no bookings is *feared* to be a datagram. |
| A node has room for one frame, and begins a round of 3 s. A round that ended early also reopened the floor. | It waits for room for a whole round, and nothing reopens that. |
| A crowd hears a third of its own joins. | Each unasked join or reveille stands for two more, and each unasked frame in a node's own cells for one. |
| A frame waits in its modem, and comes just after the next call. The parent takes it for the end of the new turn, and sends its tail over that turn. | A frame that comes before the call has left ends nothing. |

## What each step gained

The figures are saturated runs, on the workloads that were used for tuning. The time is the mean at which a backlog's messages arrived.

| step | camps | backlogs | time |
| --- | --- | --- | --- |
| before | 13 of 200 | 3 of 200 | 199 s |
| contention | 2 of 200 | 2 of 200 | 179 s |
| silences, and half a datagram more for each unasked one | 3 of 200 | 0 of 200 | 217 s |
| and room for four frames | 4 of 200 | 0 of 200 | 210 s |
| and no frame in reserve | 4 of 200 | 0 of 200 | 203 s |
| and two more for each unasked datagram, reveilles too | 2 of 300 | 1 of 300 | 203 s |
| fears count only in open time, and a frame stands for one more | 3 of 300 | 2 of 300 | 197 s |
| room for a whole round, and crossing frames, as landed | 2 of 300 | 0 of 300 | 200 s |

On 400 unused workloads of each kind, a step before the last two took camps from 42 to 11, and backlogs from 12 to none. The five worst camps that were left had over 35 sensors and long preambles.
`light.py` 72348 went from 26 timings of 41 to 2. With the sixth row, `capacity.py --seed 11 --jitter 5` held for the LoRa star and camp of 150 and the quick star of 900, and
a LoRa star of 165 had 89% of its readings in time, as before.

## What failed

- **Fearing a node's own failed tries,** at 8 or 16 times their airtime. Camps stayed at 5 to 8 of 300, against 6 (`experiments/feared-failures.patch`). The first tries alone fill the air, before any has failed.
- **Leaving a turn unused out of fear.** The unused turn was a silence, which added to the fear. A clean pair at 3 kbit/s fell from 84% of its rate to 56%.
- **Leaving a turn unused if there was no room for the tail after it.** It made no difference.
- **Shortening a round to the room that is left.** It carried 84 to 88% on that pair, and waiting for room carries 89%.
- **Fearing other cells' frames** was dropped on an argument, and not on a measurement. Their senders would not slow down for a hub's silence, so it might never call.

## What is left

Thirty sensors whose shortest datagram takes a third of a second need more than 10 s for one try each, and none can know of the others beforehand. Contention failed there too.
At 3 kbit/s a node between three hidden parents, or two hidden casters, is saturated at one to four timings in ten (seed 5000900353, and `modem-saturated-by-a-task-and-a-file`).
Each of them has room by its own count.
