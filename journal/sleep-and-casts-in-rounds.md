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

## The gates are missed

These are whole runs on seed 2, which was not used for tuning in full. They are from before backlogs went in bursts.

| workload | measure | rounds | contention |
| --- | --- | --- | --- |
| `quiet-night` | readings' median, p99 and longest | 1.2, 15.5 and 48 s; one is late | 0.8, 9.2 and 21 s |
| | tasks' p99 | 16.4 s | 14.5 s |
| | time awake, median and most | 9.7% and 37% | 8.7% and 29% |
| `order` | last member, and last receipt | 80 and 103 s; 123 tasks and 193 readings are late | 22 and 40 s |
| `firmware` | median and last member | 873 and 1,815 s | 746 and 945 s |
| | readings' p99, and how many are late | 24 s, 193 | 8 s, none |

In the short `firmware`, both engines sent about as many casts, and rounds spent 1,800 s of airtime on all else, against 1,190 s. What goes down a
lane unasked takes a call, a turn and an empty frame, and its three tries all fall within one turn of a hidden caster. `order` was not traced.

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

[A later file](rounds-against-old-cases.md#what-is-left) has what is left of this list.

The old engine's tests were played on rounds. `crates/link/tests/link/rounds/shared.rs` lists the 42 tests of the link that now play both, and
the scripted meshes of sleep play both too. That found four faults, which are mended:

- A sensor went on knocking at a deaf post, and never tried another.
- A modem that drops long frames got nothing through.
- A node that was alone with an only copy did not beacon for it.
- A parent went on calling a child that had restarted, for two minutes among sleepers, since the child was not silent.

These remain, worst first. To play the lab's tests on rounds, change the default of `Tuning::engine`.

1. **Late second copies, which can lose a message.** `crates/lab/tests/promises/cases/5000001186.jsonl` loses a task: a relay's rounds for a hidden child's
   backlog drown its parent's calls. Of 150 seeds from 12,100,500,000, a second copy was late in 40, against 25, before only copies beaconed.
2. **Meshes that do not drain in the time that a case has.** In seeds 5010000119 and 5010000680, links lose 29%, and a child has two parents that cannot hear
   each other. Seed 5010000594 is at 1%. Of 700 seeds from 5,010,000,000, 17 failed before backlogs went in bursts, against 4 on contention.
   Seeds 5010000329, 5010000517 and 5010000659 also did not drain, and in four a radio passed 90%.
3. **The three gates above.**
4. **The lab's scripted meshes.** Of 416 in the files that have modems, 30 failed early in this work, and they have not been played again: 12 in
   `found`, 4 each in `custody` and `lora`, 3 in `radios`, 2 each in `orders`, `passing` and `stranding::passes`, and one in `modem_waits`. Two sleeping meshes that each have a post
   take over 30 s to find each other at one timing of five, so that test of sleep does not play rounds. Nor do the two that are open bugs on contention.
5. **Twenty-one tests of the link** failed when last played, and are not in `shared.rs`. About a third assert the old engine's own datagrams or
   rules. The others ask for speed: a backlog along eight hops had 2% of the rate in place of 10% (before bursts), a task beside a backlog waited ten round
   trips in place of six, a dead peer took 6.9 s to give up in place of 6, and endless urgent talk between sensors drowned their post. A relay that is short of
   airtime costs no more.
6. **Not played on rounds:** `tests/bugs/test_meshes.py`, the scripts in `tests/bugs`, and the audit's shapes on modems. `status` has no counters of its own for rounds.

## A changeover, and real processes

Of 20 valleys that change from contention to rounds node by node, and 20 that change back, none lost anything (seeds from 13,500,000,000). The five other new
kinds of valley lost nothing in 20 seeds each, on either engine.

A LoRa star of 120 ran on real processes for 18 minutes, with readings of 20 random bytes, on a machine whose load was 80 to 300. Each sensor was killed
or lost its power once, and the post twice, all within 370 s and before the cold start was over. All 2,055 messages arrived, but the last only 480 s after the last fault.
The simulator is about as slow on that workload, with a median wait of 370 s: joins take the channel.
