# Sleep and casts in rounds, and what the old engine still does better

## The problem

[Rounds](rounds-on-modems.md) could not replace contention while their nodes stayed awake, took no heed of groups' casts, and had
met few of the old engine's tests. Both prototypes had slept worse than 0.6.0, so the rota stayed, and rounds had to fit under it.

The tuning runs were the first 500 s of `quiet-night` (700 s of `firmware`, with a file of 150 kB) on seed 1, a road of ten sleepers, and stars
of sleepers. Each figure is one run. *Steady* leaves out the first 130 s. Other changes to rounds landed meanwhile, so each row
is a gain on the code of its moment.

## The design

One gate serves both sides. A peer's `Vigil` says from when it listens, and whatever this node would *begin* waits for that. What has
begun is seen through: a child listens for its answer and its turn, and its parent stays awake until it has given them. So a round needs
no summons. The same gate holds readings for a caster's turn.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Reveilles draw a ticket, and share the air with the whole cell | 100 hidden sleepers at 50 kbit/s, median time awake | 81% | 14% (contention 10.5%) |
| | 60 on LoRa, which contention cannot serve | 92% | 52% |
| A sleeper books only in a slow crowd, and spreads its first frames (together) | `quiet-night`, median wait and time awake | 2.9 s, 20.5% | 2.0 s, 16.1% |
| An overheard frame names its sleeper, and draws no reveille | the road, time awake and bytes a hop | 22.6%, 180 | 19.8%, 167 |
| No bookings from a few children on a quick and quiet channel | `quiet-night` with nobody asleep, steady mean and p99 | 1.52 s, 7.4 s | 0.22 s, 1.0 s |
| The same, and a ticket that outlasts a waking (together) | `quiet-night`, steady p99 and time awake | 14.4 s, 12.8% | 10.2 s, 12.0% (contention 9.3 s, 12.1%) |
| Casts are no load, and readings wait for a caster's turn (with a mended estimate of the modems' delay) | `firmware`, members without the file at 700 s | 176 | 94 |
| A cast waits while an answer is owed | `firmware`, steady p99 of readings | 26 s | 17 s (contention 9.7 s), but the file is about 15% slower |

GATES

## What failed

- **Counting late answers before raising the allowance for the modems' delay.** A chain of sleepers waited 0.7 s at every hop, and the guess
  was that reveilles held calls back. It helped, but only hid the cause: every frame of a one-frame turn was taken for late.
- **A routine reveille only every 25 s from a sleeper with a route.** It gained nothing clear. Searches and restarted relays count on
  one in each window, and three scripted meshes failed.
- **Changing sides** (`experiments/change-sides.patch`). In `firmware`, 35 of 275 meetings have the further node as the parent, since both were
  cut off when they met. Readings then go down in calls, one call at a time. Letting the nearer invite its parent gained nothing, raised the
  bytes a hop from 142 to 160, and made a reading 120 s late among sleepers. A new meeting loses its patterns and routes. Sides would have to
  change within a meeting.
- **Dropping a ticket whenever the peer's window was not open.** A join whose ticket was for longer than one period never went, and a
  sensor beside a drone had no route for 130 s.

## A leaf

The rota cannot give a leaf 1%: its least window is 0.5 s, and on LoRa 4.7 s, in a period of 60 s at most. A leaf must listen only after it has
spoken, for as long as `Child::listens_until` says. By arithmetic a reading every 30 s then takes 0.8% on LoRa (120 ms of frame, 50 ms of delay and 70 ms of
call), and 0.2% at 50 kbit/s. The parent's part is not built. It must hold what it has for a leaf until that speaks, say that more is waiting, and
take no silence for death.

## What stands between rounds and being the default

The old engine's tests were played on rounds. `crates/link/tests/link/rounds/shared.rs` lists the 42 tests of the link that now play both, and
the scripted meshes of sleep play both too. That found three faults, which are mended: a sensor went on knocking at a deaf post and never tried another, a modem
that drops long frames got nothing through, and a node that was alone with an only copy did not beacon for it.

LIST
