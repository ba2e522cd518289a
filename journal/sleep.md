# Sensors that sleep and still relay

## The problem

A user put two sensors to sleep for 27 s in every 30, and nothing came through their relay, since they woke out of step.
The targets on `quiet-night` were a median sensor awake for 10% of the time, the busiest for 35%, and a p99 wait of 20 s, with no promise broken.
A hop takes about 60 ms there, and branches are up to 20 hops deep. So a waking of under a second cannot simply hold a whole path.

## The result

Unused seeds, on a build a few minutes older than e6074d7a with the same rota. Waits are over the floor. *Late* is by the simulator's checker; the judge counts 0 and 14.

| seed | median awake | busiest | readings' p99, s | tasks' p99, s | late, of 27,200 |
| --- | --- | --- | --- | --- | --- |
| 60,001 | 9.0% | 34.2% | 13.0 | 19.2 | 1 |
| 60,002 | 9.2% | 35.1% | 9.5 | 21.1 | 0 |
| 60,003 | 8.4% | 31.8% | 13.4 | 18.0 | 0 |
| 60,004 | 8.5% | 31.5% | 9.5 | 15.4 | 0 |
| 60,005 | 8.8% | 42.9% | 18.3 | 16.8 | 19 |

Only two seeds of the five meet every target.

The first hour of `frugal-day`, seed 60,001, shows the cost where routes keep changing:

| | awake: median | readings delivered, of 31,800 | their p50, s | tasks delivered | their p50, s | late tasks | bytes a message and hop |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nobody sleeps | 100% | 26,517 | 196 | 379 | 25 | 8 | 1,723 |
| a period of 10 s | 68% | 24,767 | 266 | 364 | 63 | 24 | 2,402 |

Sleep saves little there. The likely causes, which were not measured apart, are the summonses that each lookup and change of meeting sets off, and the searches of cut-off sensors.

## Together, or each on its own

In the other design nobody follows another's rota time, and a sender wakes for its peer's window (experiments/sleep-on-own-schedules.patch).
On one branch of 20 sensors from seed 1, with half of all the tasks:

| | median awake | busiest | readings' p99, s | tasks' p99, s | late |
| --- | --- | --- | --- | --- | --- |
| together | 13.6% | 26.8% | 9.4 | 18.1 | 0 |
| each on its own | 20.3% | 43.9% | 28.8 | 32.9 | 7 |

In the first 900 s of seed 60,004, each on its own made 278 readings late, with a p99 of 41 s. It kept the constants that were tuned for waking together.

## Choices

- **The latest rota time wins.** That needs no leader, and delay can only make a neighbour's time look earlier.
- **No clock is stopped during sleep.** Lifetimes and the duty cycle must run on, and a post's clock would not stop. The link holds back what is for a sleeper instead.
- **A lone sensor with a message stays awake.** Otherwise a new neighbour could not be its second disk within 30 s.

## What failed, and wrong guesses

Most changes were made several at a time, so few have a figure of their own. Tuning used seeds 1 to 4, and their largest branches alone.

- The first design met the targets for power, but 21 to 139 readings were late. Each waking's length was told in one reveille, which often collided. Urgent bytes for a sleeping peer also
  stopped all others' turns. Mending both took the branches' p99 from 28 to 42 s down to 17 to 20 s.
- I expected a summons that is sent with its task to run ahead. It followed the task, and collided with its acknowledgements. With a head start and a longer linger, the slowest tasks went from 29 to 31 s down to 18 to 20 s.
- Relays that keep their next hop awake, and summons that are tried a window too long, took the largest branch's p99 from 24 to 19 s. Its root went from 39% to 42% awake.
- A longest stay of 18% of the period, in place of 24%, saved the busiest 3 points and made five readings late.
- Renewing a route's summons while the next hop had any errand kept busy relays awake for up to 53% of the time. Only a backlog renews one now.
- A sender and a receiver that both counted waiting for a poll as work kept each other awake for whole periods.

## What is left

- A modem's backlog that waits to be polled is now no errand, so its node can fall asleep before the poll. Keeping it awake while its route is held mended two of the test's placings, and the third then failed otherwise. The test is expected to fail.
- All nodes of a workload start together, so islands begin in step. Only the tests and the search's restarts exercise joining.
- Six of the search's first 2,500 seeds failed, none with a loss. 10,000,001,691, 10,000,001,861 and 10,000,002,053 also fail without sleep.
  In 10,000,001,080 (a period of 30 s) and 10,000,001,426 (10 s), a source with room refused for over 30 s. In 10,000,000,735 a radio was saturated.

## Tests that changed

The search counts the pieces that each node sends in its last minute. It took the count for zero if a node did not answer at once, as a sleeping one never does. It now reads that node's counters.
