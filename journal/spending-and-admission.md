# Spending what the law allows, and accepting only what can be copied

This goes on from [judging every second copy](every-second-copy.md). At 70caa6a3, 121 of the 500 seeds from 12,100,000,000 had a late copy: 55 at 1%, 39 at 10% and 27 with no duty cycle.
All trials used those seeds. Four changes were kept:
[savings outlive a process](bugs/restart-forgets-its-airtime.md), [admission counts the duty cycle](bugs/admission-ignores-the-duty-cycle.md),
[a relay takes a file whole](bugs/relay-halves-a-files-air.md), and [seeking needs no duty cycle](bugs/no-seeking-without-a-duty-cycle.md).

**We had guessed that restarts and admission were the two main causes. They are not.** A seed of the search is a storm with several causes, and most of its late messages were accepted with nobody in reach, or are tasks.

## Which restarts could keep their savings

The simulator was made to hand the savings on, as a perfect witness would. Of 346 seeds with a duty cycle:

| savings outlive | seeds with a late copy | late messages |
| --- | --- | --- |
| nothing | 94 | 554 |
| **a kill** | 83 | 479 |
| and a power cut | 80 | 439 |
| and a lost or restored disk | 74 | 393 |

Not one of the six seeds below passed at any more timings, even in the last row.

The third row needs an account on disk, and that cannot be lawful. A restored image and a power cut leave the same disk, so each of *k* restores in an hour would spend the same deposit.
The hour has 0.18 s to spare at 1%, beyond one repeated gift. To reserve ahead does not help, since the restore takes the reservation back too. It was not built.

## Other trials

Passing is too coarse a measure, so the checker was made to add up the *exposure*: the seconds in which a fire at a source would have broken the promise. Each cell has the late seeds and their exposure,
with savings kept through kills. One run of each was played, and differences of a tenth are noise. [The patch](../experiments/second-copy-switches.patch) has them all.

| trial | 1% | 10% | no duty cycle | what else broke |
| --- | --- | --- | --- | --- |
| none | 49, 46,300 | 34, 4,700 | 27, 2,700 | |
| refuse readings and files behind any only copies that exceed the airtime | 49, 49,500 | 35, 4,500 | | 8 seeds wait over 30 s to be accepted |
| refuse a first reading or file too, until its airtime is saved | 48, 50,600 | 34, 3,900 | | 15 do |
| savings and a gift of 16% each, at every duty cycle | 41, 43,400 | 32, 2,600 | | earnings fall to 67.5% for good, and 3 seeds never drain |
| send a piece to one neighbour at a time | 49, 44,900 | 33, 4,000 | 25, 2,800 | |
| mirror on a carrier at once | 49, 46,200 | 32, 4,900 | 27, 2,800 | |
| while only copies wait: no repeated hellos | 49, 48,700 | 33, 4,600 | | |
| no lookups or spares | 50, 41,600 | 36, 4,700 | | |
| no control messages | 47, 40,000 | 33, 4,300 | | 8 never drain |
| no readings of others | 49, 44,800 | 34, 4,500 | | |
| those four, no tasks of others, and one neighbour at a time | 48, 28,900 | 36, 3,800 | | 5 never drain |
| only copies lead the urgent lane | 48, 38,200 | 37, 5,000 | | an alert could wait behind a whole piece |
| the normal lane counts as starved after one frame | 49, 44,300 | 34, 4,800 | | |

The trials that hold talk back were crude, and woke nothing afterwards, which may be why some seeds never drain. They show that talk makes a third of the exposure at 1%, and that no seed passes without it.
Refusing tasks as well took the 94 seeds to 90, and made 27 wait. It did end the loss in 8000042760 at 19 timings of 20.

## The seeds that still lose

| seed | timings of 20 | why |
| --- | --- | --- |
| 8500090112 | 20 | **No lawful schedule.** The source has been up for 470 s since a power cut when its contact ends, which allows 4.7 s. Its 3,003 bytes fill 13 frames and more, or 4.9 s before any header or handshake. |
| 5031001564 | 20 | **No lawful schedule keeps the 30 s.** The only neighbour has lost its disk, and needs 65 s to earn a handshake. The fire comes after 133 s, so a leaner meeting might still save the message. |
| 5033000703 | 20 | Design. Each of 50 starts has its own flow, and a frame holds about two of their readings. A quarter of the airtime goes on replies. |
| 5271000394, 8000042760, 8000044968 | 20, 17, 17 | Design. A first start's 2.9 s go on beacons, handshakes and repeats at 30% loss. With 16% and 16% they lose at 15, 4 and 17 timings, and with 25% and 25% at 13, 1 and 18. |

## What no schedule can do for a file

In any 30 s a radio can send at most its savings and 30 s of earnings. Even if it could save a whole hour's allowance, that is 13 kB at 3 kbit/s and 1%. A larger file must be late or be refused for good.
And the savings *B* and the rate *r* of a start that knows nothing must satisfy *B* + 3600 *r* ≤ 36 s, so each second more for files is a longer silence after a power cut.

## Unused seeds

The second figure also has other fixes of the same day.

| first seed | kind | played | fail at 70caa6a3 | fail now |
| --- | --- | --- | --- | --- |
| 12100070000 | modems, every second copy | 300 | 64 | 50 |
| 12300070000 | sleep, every second copy | 200 | 20 | 21 |
| 5054000000 | modems | 400 | 0 | 0 |
| 10054000000 | sleep | 300 | 0 | 0 |

All that fail now have a late copy and nothing else. Seeds 12100070275, 12300070128 and 12300070138 passed before, and were played at only one timing.

## Not tried here

The valley's start, two fires within two minutes, batches behind late frames and the start of an overload. Their earlier attempts are in [cold starts](cold-starts-on-modems.md),
[an only copy's claim](bugs/only-copy-waits-for-airtime.md), [the batch](bugs/batch-misses-its-second-disk.md) and [the full channel](bugs/second-copy-late-on-a-full-channel.md).
