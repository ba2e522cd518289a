# Links that die under a backlog, and tasks on long chains

## Finding the late messages

About one patrol run in twenty had broken the 30 s promise while tuning. Thirty seeds of fire-day and twelve of slow-day broke
nothing, so we had the checker look at every holder each 10 s and list all that took over 12 s. The worst took 28 s, and there
were two causes.

- A drone with a backlog flew along a chain of sensors. Its link died every 4 s, and it probed each for 3.3 s, though
  it had already met the next sensor.
- A copy of a task came to a carrier on an old path, and waited up to 20 s for a roll call. One dead link then took a third of what was left.

The link's patience cannot simply be shortened, since it must outlast the 2 s cuts of jamming. But waiting pays only when there
is no other way, and the router knows whether there is. Raising a stalled link's cost was judged on paper: it sends two waves of adverts
for each cut, and leaves the pieces in flight where they are. Ending the meeting uses what already mends a break.

| fire-day, 8 seeds | readings over 12 s; over 20 s, a run | median over the floor | MB |
| --- | --- | --- | --- |
| before | 212; 44 | 3.08 s | 634 |
| abandon a stalled link if there is another way | 22; 0 | 2.61 s | 640 |
| only if somebody else is heard, and calls every 15 s (chosen) | 25; 0 | 2.68 s | 627 |

We expected the mean wait to fall too. It went from 1.121 times the floor to 1.118. What still takes over 12 s is a backlog of
thousands on a chain of sensors, which is bound by airtime.

A test of that flight then failed by 5% after an unrelated change, and its trace showed a third cause. A drone that moves away from the post needs a newer
serial at each step. If its sensor had an older one still untold, it sent that, thought the request answered, and kept the right one to itself. The
drone asked again after 2 s. A request is now owed until the serial that it names has gone out, and the flight's drain fell from 25 s to 21, against 37 at first.

The same trace showed the drone starting to leave copies on a sensor in the moment that its route was being mended. Putting that off saved a fifth of the
flight's bytes, but nothing measurable on nine seeds of fire-day, so it was left.

## A task that ran back down its chain

Slow-day still broke the promise in one run of 54: on seed 22, two tasks took 39 and 44 s. Their path had 15 hops of 50 kbit/s, and a carrier near its far end
changed links about as often as a search could go there and back. We thought that each withdrawal of the trail stopped the task halfway. The trace showed worse.
A sensor with no route lifts what it holds to its nearest carrier, and that was the one at the near end. So each withdrawal sent the task back to the start.

Whole days could not measure a cure. After other changes seeds 1 to 43 broke nothing, and their slowest tasks moved at random with any change.
So we cut seed 22 off at 1,200 s, with no new traffic after 1,100, and replayed it under different `seed`s in `workload.toml`, which vary the losses. The figure is
the longest that a task took from any holder on a path 60 s old.

| replays of seed 22 | runs | broke the promise | slowest task, mean of the runs |
| --- | --- | --- | --- |
| before | 48 | 23 | 39.0 s |
| a task is not lifted for 8 s after its trail breaks (chosen) | 48 | 2 | 10.7 s |
| not lifted, and it follows the withdrawn trail up to the break | 48 | 1 | 8.6 s |
| not lifted, and holders of spare copies search too | 14 | 1 | 16.7 s |

Following a withdrawn trail was not clearly better, and such trails can loop. Mending a trail at its break, our first idea, was judged on paper. Only a neighbour that is nearer than the
old trail is sure not to loop, and here each new path was longer than the last.

Elsewhere the wait changes nothing that we can measure. The heal storm's bytes, drain and task p99 are the same on four seeds.

| before; after | MB | tasks' wait over the floor | readings' | tasks over 6 s on an old path, a run | over 12 s |
| --- | --- | --- | --- | --- | --- |
| slow-day, seeds 1 to 43 | 251.1; 251.7 | 1.217; 1.220 | 1.528; 1.527 | 3.3; 3.1 | 0.6; 0.8 |
| fire-day, seeds 1 to 12 | 617.9; 618.7 | 1.021; 1.021 | 1.117; 1.119 | 0; 0 | 0; 0 |

What is left is the search. In the one late replay that we traced, a dozen holders each sought the same device, and their searches took 10 s or more from one end of the chain to the
other, so that answers came back just ahead of the next withdrawal. On seed 10 a search and its answer took 14 s, and the task itself 10 more. Merging searches for one destination is untried.

## Tasks in a heal storm

We had blamed the radios' queues alone. But the slowest tasks crossed their 30 saturated hops three times: as a search, as its answer,
and as themselves. Their devices' readings should have left a trail. It was queued as the pieces were written, so it went in the next
frame, and an idle relay had passed the pieces on before it had a trail to leave. A trail now leaves when the turn is planned.

Then the queues. A sender cannot see that its receiver is busy, but its round trips show it. So it leaves a gap after each frame, which grows with
the round trip's excess over the shortest.

| gap | heal-storm seed 11: task p99; drain | heal-narrow seed 42, first 100 s: task p99 |
| --- | --- | --- |
| before | 1.06; 40.9 | 1.39 (whole run) |
| none, with the trails mended | 0.91; 41.7 | 1.11 |
| from an excess of 2 frames, a whole frame at 6 | 0.65; 41.8 | 0.96 |
| from 1.5 frames, a whole frame at 4.5 (chosen) | 0.68; 42.5 | 0.82 |
| from none, a whole frame at 2 | 0.53; 45.6 | 0.73 |

Even the mildest took flap from 278 s to 295, since a relay whose other link is cut must send flat out. Only sensors form long chains, so
only they leave gaps, and only for each other: on the hop into a shared hub it cost heal-storm seed 5 another 1.5 s. On twelve seeds of fire-day that moved the readings' ratio from 1.163 to 1.164.

## A subtree that drained last

Heal-narrow seed 8 took 1.53 times its floor. A hub held and released all its neighbours together, so its trunk refilled the queue twenty times as fast as a
sensor could. Sixty sensors waited until the trunks were empty, and then drained at their own radio's pace while the narrow link idled. Readings that come
by a much slower radio than they leave by are no longer held, and the drain fell from 355 s to 313.
