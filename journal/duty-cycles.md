# Keeping a duty cycle with no disk

A radio may send for only a share of any hour, and neither a restart nor a lost disk renews that. Nodes had no such limit.

## Options

Only the last was built. The others fell to argument, and have no figures.

| option | why not |
| --- | --- |
| An account on disk | A lost or old disk forgets it. A node would have to stay silent for an hour after a loss, and cannot tell an old disk from a restart. |
| Allowances tied to the wall clock | Clocks jump when GPS is jammed. |
| A sliding window of an hour | It lets one start spend the whole allowance just before it dies, so the next may send nothing for an hour. |
| A bucket that starts partly full | A crash loop multiplies any such gift. A start that knows nothing may spend at most its duty cycle of its own uptime. |
| **A bucket that starts empty** | It needs no state. Any hour holds at most the savings and an hour's earnings. |

The hour's allowance is shared out as 88% earnings, 8% savings and 4% slack for datagrams that wait in the radio. Larger savings would serve a passing drone better, and lower what a relay can keep up.
Those shares were not tuned.

An empty bucket would slow a new mesh: a LoRa post at 10% earns one handshake in 4 s. So the very first start, which enrolment's mark proves, gets 3.5%, and only once its first commit has synced. The slack covers one repeat of that in an hour.

The reserve for the urgent lane grows from an eighth of the earnings. Had it been filled first, readings would wait 160 s after each start.

## Measured

Two links and an endless backlog, in `crates/link/tests/link/duty.rs`, as the accounts were first written:

| radio | duty cycle | the worst hour, as a share of the allowance | records, as a share of it |
| --- | --- | --- | --- |
| LoRa | 10% | 92% | 69% |
| LoRa | 1% | 91% | 45% |
| IP, 50 kbit/s, with 5 ms of overhead that it is not told | 10% | 87% | 62% |
| the same | 1% | 86% | 45% |

With a restart every 0.5, 7 or 90 s, the worst hour at 10% was 9.6%. None of 1,500 seeds from 5,000,020,001 exceeded a duty cycle, though most of those cases are shorter than an hour.

## What it costs

A radio waits until it has a full frame in hand, or three on IP, where frames are timed in pairs. On LoRa that is 4.5 s after a restart at 10%, and 45 s at 1%.
An IP radio that copies its beacons to a list of peers could overdraw by any amount, so the settings refuse that together with a duty cycle.

## A first start that could not afford a meeting

Seed 5,000,020,525 lost a task at 3 kbit/s and 1%. The empty bucket of a restart was blamed, wrongly: both nodes were at their first start. A full frame takes 0.72 s there, so the gift of 1.26 s was under two frames.
The handshake took 0.8 s, and the next frame, of 0.2 s, then waited 22 s for a full frame to be in hand.

| option | outcome |
| --- | --- |
| Keep the savings on disk, or keep the reserve for copies | Neither touches this case, which has no restart and uses the urgent lane. A restored disk would also spend its savings twice. |
| An overdraft of one frame | A crash loop multiplies it. |
| **A gift of at least four frames, paid for by lower earnings** | The case with one task went from failing at 20 timings of 20 to none. Earnings fall from 88% to 83.5% at 3 kbit/s and 1%, and to 87% at 5.5 kbit/s. Nothing changes at 10%. |
| Ask only for the airtime of the next frame | Not built, since the modem must then know a frame's length before it composes it. It is the next step. |

The whole seed still fails. It has a second task of 300 bytes, whose last frame waits while about 0.4 s is in hand. A fifth frame in the gift would only fit it to this seed.

KISS pads a datagram under 15 bytes by 3, which went unpaid. Every bare acknowledgement is one, so a modem with little overhead could exceed its limit. The account now counts it.

## Spending what the law allows

At 1% the law allows 36 s in any hour, and a radio of 0.5.0 could save 2.9 s. Half of that was the urgent lane's, and a full frame had to stay in hand. A reading often had under a second.

**No schedule can spend much more while it trusts no disk.** Say that a start which knows nothing may send for a share *r* of its uptime. A loop of restores then sends *r* of every hour, just after any burst.
So the largest burst, one repeated gift and an hour's earnings must together fit the allowance. More savings mean slower earnings, and so a longer wait after each restart.
At 3 kbit/s a meeting takes 0.9 s at each end, which is 90 s even at the whole of 1%.

Each cell is how many of 100 cases lost a message. Two sensors at 1% meet, one accepts one to three messages, and it loses its disk 35 to 150 s later. Rates, sizes and loss are drawn at random.

| savings, gift and earnings | both long up | first start | the neighbour has just restarted | the source has |
| --- | --- | --- | --- | --- |
| 0.5.0: 8%, 8%, 83.5% | 35 | 29 | 53 | 71 |
| the same, with an only copy's [first claim](bugs/only-copy-waits-for-airtime.md) | 14 | 25 | 37 | 64 |
| and 16%, 16%, 67.5% | 5 | 6 | 39 | 74 |
| **and 16%, 8%, 75.5%** | 4 | 24 | 28 | 71 |
| on unused seeds: 0.5.0, then the chosen row | 41, 9 | 30, 21 | 56, 33 | 68, 69 |

A first start comes once, so it did not seem worth another tenth of the earnings for good. The chosen row costs a tenth at 1%, and nothing from about 2%.
One post at 50 kbit/s and 1% now carries 32 sensors, and no longer 36. Seed 5,000,000,077, whose control messages outlast its case, fails at 8 timings of 30 in place of 3.

Restarts are not mended. Two witnesses were thought through, and not built:

- **An account in `/run`** outlives a process and is never restored. It is sound, but does nothing for a power cut or a lost disk, which all the known seeds have.
- **A deposit on disk,** which a start withdraws with a synced write, would cover a power cut after a long run. Each restore spends it again, so it needs the application's position or a neighbour to show that the disk is current.
