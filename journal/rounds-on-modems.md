# Rounds on modems

## The problem

The link on modems contended for every frame and answered each one. It served 24 LoRa sensors that hear only their post,
where the channel could carry 220. A prototype in which one call answers a whole round served 180, but it had no handshake,
no pairwise tags, no patterns and a node of its own. The question was how much of that survives under the real node.

[The design](../docs/internals/rounds.md) is a second engine behind `Link`. The node still sees meetings and lanes.

## How it was measured

A *cell* is one post, 5% loss, 20 ms of delay, 5 ms of jitter unless stated, and a weather reading from each sensor every 30 s
for an hour. It *holds* if 99% of the second half's readings take under 30 s, all arrive, and no other promise breaks. Each
figure in the next sections is one run on seed 1, taken just before and just after the change, so each is that change's gain
by itself on the code of that moment. Where several changes went in together, the row says so.

## What each change gained

| change | cell | before | after |
| --- | --- | --- | --- |
| the first version | LoRa star | 24 held | 30 held; 0.5% of 120 in 30 s |
| Keep to the announced gap even for urgent calls, stay silent after a missed call, and pull an urgent wake before knocking (together) | star of 120 | 0.5% | 6% |
| A promised turn covers a backlog, however old that is | star of 120 | 6% | 39% |
| Learn sizes from whole records, and ignore wakes that only follow the parent's records (together) | star of 90 | post busy 70%, p99 27 s | 52%, 5.8 s |
| Pull each record when it is woken | star of 120 | 43% | 98% |
| Let receipts yield to turns, and let a ditto survive a receipt (together) | star of 150 | 51% | 65% |
| Stagger the packers' tries at a new pattern | star of 120 | 96.3%, p99 46 s | 99.99%, 5.6 s |
| A leftover goes to the back of the queue | star of 150 | 56% | 72% |
| A ditto for any record of up to six bytes | star of 150 | 72% | 83% |
| Windows that last no more than 60 s of real time | star of 150 | p99 886 s | 86 s |
| One back-off for all that a node begins, and relays that gather (together) | grid of 40 | 12% arrive | 49% |
| Lent turns, and remembering contention for 60 s (together) | grid of 40 | 1.7% in 30 s, 61% arrive | 97.5%, all |
| A hub ignores its relays' holds, collisions do not raise prices, and needless meetings are not made (together) | grid of 70 | 34% arrive | 95% |
| Several rounds in one lent turn | grid of 250 at 50 kbit/s | 28% in 30 s | 99.5% |
| Runs of three lost calls count against a link even amid collisions | a slope of 117 with fading links | 75% in 30 s | 98% |
| Gaps that widen for repeated knocks and narrow slowly, and short rounds while alerts come (together) | 40 alerts at once behind a backlog | 49 s | 40 s |

## Where it departs from the plan

**Records are pulled when they are woken, not when the turn comes.** Two readings that the node hands over together are two
runs of 60 bytes, since one is no longer fresh and both lose their shorthand. Apart they take 38 each. So a late turn made the
next one later, and a star of 120 stayed at 43% for the whole hour.

**The node changed in two places,** each only under rounds. Sensors that start together all change their pattern at about the
65th reading, and each such change is 270 bytes. That is a minute of LoRa airtime for 120 sensors, and no schedule can keep the
30 s through it. Without the stagger a star of 120 held on one seed of two. The node also allows for `Air::turn_within` before
it takes a late run for a wrong clock. Before that, a post at 1% sent 414 needless hellos in an hour.

**Every meeting has its own handshake.** Resuming a session would save 104 bytes of the 640 that meeting again costs, and needs
a count that outlives meetings. It was not built, so that is arithmetic and no measurement.

**Acknowledgements name seats, not places in the last round.** A bitmap would save about one byte of five for each reading. It was
not built either. It matters only under a duty cycle.

**The nearer node is the parent,** not the one that was called. A post that wants a sensor invites it.

## What failed

- **Booking for half of the expected wait.** The guess was that unused slack cost most. The star of 150 fell from 56% to 17%,
  since a reading that is cut in two costs a second turn and a long entry. Booking for the wait and the pace gave 68%, against 72%.
- **Letting a leftover keep its place in the queue.** It was meant for patterns. It made many short turns, and cost 16 points.
- **Leaving lent turns out of the 87%.** Two radios in a grid of 50 reached 91.5%. They now count at 94%.
- **Ignoring all lost calls amid other cells.** It stopped routes from flapping, but sensors then clung to a faint post for
  25 minutes.
- **Keeping part of a round for urgent turns.** Alerts from 40 sensors took 52 s, against 40 s, and a backlog starved.
- **Shutting out a neighbour's former start for a minute.** A replay then shut out the true start. A child now keeps its meeting,
  and drops the new join when it hears the start that it has met.
- **A fixed 50 ms for the modems' delay.** With 100 ms each way a parent repeated its turns for ever. The fault search found that.
- **Booking the time at which a duty cycle would allow a frame.** A child with three parents spent all its earnings on telling
  them "not yet". It now books nothing further than 6 s off, and knocks when it can pay for the frame too.
- **Booking for the parent's longest wait.** After a power cut, one join that was stuck made every child book for seven readings, and the
  slack kept it stuck for 20 minutes. A child now books for no more than its own last wait, and a joiner ranks as an only copy. With those two changes a LoRa grid of
  50 fell from holding on two seeds of three to none.
- **Probing only after silence.** A child that went on hearing its parent never learnt that it had been given up.

## Results

These are from seeds that were not used for tuning.

| cell | sensors | runs that hold | the worst run | contention holds |
| --- | --- | --- | --- | --- |
| LoRa star | 120 | 3 of 3 | p99 6.5 s | 24 |
| | 135 | 3 of 3 | p99 14.5 s | |
| | 150 | 0 of 1 | 83% in 30 s | |
| the same with 20 ms of jitter | 120 | 1 of 1 | p99 8.8 s | |
| the same with 400 ms | 30 | 2 of 2 | p99 14.6 s | |
| the same at 10% | 80 | 2 of 2 | p99 4.9 s | 24 |
| the same at 1% | 5 | 3 of 3 | p99 28 s | 3 |
| LoRa camp | 120 | 1 of 1 | p99 6.1 s | 44 |
| LoRa grid | 40 | 3 of 3 | p99 29 s | 36 |
| | 50 | 0 of 3 | 93% in 30 s | |
| star at 50 kbit/s and 1% | 60 | 2 of 2 | p99 4.4 s | 28 |

The next figures are from a few commits earlier. A star of 900 at 50 kbit/s held on both seeds that were tried, with a p99 of up to 27 s, but had 98.6% in 30 s on a third with the final code. A grid of 180 held
there, and one of 250 had 88% in 30 s. The LoRa star of 5 at 1% missed on one seed of six, with 97%. Of 60 lightly loaded meshes drawn at random,
42 kept every promise, 15 were late and 3 collapsed, all of those with fading links and four hops or more. Fully loaded meshes of several hops
still collapse often, most of all at 1%.

## What bounds the misses

**The star of 150.** A reading takes 144 ms on LoRa, with its patterns, its 16 bytes of overhead and its repeats. Calls take 8%
of the time at least, and no radio may be busy for more than 87%. That allows 164 sensors with nothing to spare, and receipts come in waves.

**Duty cycles.** A LoRa post at 1% earns 66 bytes of entries for each call that it can make in 22 s. Nine sensors need 33 of them
for turns and acknowledgements, and 27 for receipts. Hellos and news of routes come on top, in the urgent lane, which can spend the reserve and so starve
the normal one. Once a post has fallen behind, it stays there: 80 sensors at 50 kbit/s held in one run, and were minutes late in another.

**Trees.** Only a hub lends turns. Further out, cells contend, late custody signals start mirrors and queries, and those take the air. In a LoRa
grid of 40 that had collapsed, mirrors took as many bytes as three quarters of the readings did.

**Crowds that knock at once.** A parent cannot tell a gap full of collisions from an empty one, so the first 15 s go to widening windows.
