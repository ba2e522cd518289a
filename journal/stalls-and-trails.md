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

Slow-day can still break the promise. In one run of 54, on seed 22, two tasks took 39 and 44 s. Their path had 15 hops of 50 kbit/s, and a carrier near its far end
changed links about as often as a search could go there and back. Each withdrawal of the trail ran up the whole chain, met the task halfway and stopped it.
The likely cure, not tried, is to mend a trail where it breaks before withdrawing it, as a gradient is.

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
