# Clocks that jump alike

## The problem

In seeds 2039862 and 7052793 two nodes restart, and then both wall clocks jump ahead by the same amount. They agreed, so the jump was
confirmed as time off, and messages were deleted an hour early. Jamming moves every clock in a valley alike, so agreement is weak
evidence there. Each node had seen its own clock jump against its monotonic clock, and made no use of that.

The ordinary search meets this twice in 300,000 seeds. To see the whole class I changed the generator's faults, for these runs only: each node
has a chance of 0.8 of a kill of up to 15 s, and of 0.8 of a clock fault of 3 to 100 s. All fall within 25 s, and all clock faults have
one value. I also replayed each failing case with 100 other seeds for the air and the nodes.

## The rule

A clock that was seen to jump has a reading from each side of the jump. Hellos now carry the jumps, so both nodes weigh all the readings.

- The lower bound takes the shortest time off that any reading allows. So a jump that was seen deletes nothing.
- The upper bound takes the longest, of those under 15 minutes and the one agreed on.
- If those are over 40 s apart, agreement settles nothing, and the node goes on guessing.
- A date that rests on a jump is not vouched for.

Boards with no clock of their own resume from the time at which they stopped, and GPS then moves them all alike. That looks exactly the same,
so the doubt ends after 15 minutes. The figure is a judgement. It moves only the upper bound and the date.

| version | failed, of the first 3,000 or 6,000 | why |
| --- | --- | --- |
| before | 10 of 3,000 | |
| the lower bound and the wait | 9 of 6,000 | A pair could agree on the gap, and still vouch for the wrong date, which spread to nodes with right clocks. |
| any rival date keeps it guessing | 11 of 6,000 | Nodes whose clocks had already come back waited out the 15 minutes. Most showed only because tasks were now held back. |
| the gap and the date are settled apart | 3 of 6,000 | |

On the next 10,000, taking the longest reading for the upper bound removed the one late delivery. Ignoring the node's own jumps when the
neighbour's time is confirmed changed nothing, so the simpler rule stayed. Two more failures were my own doing: readings a millisecond apart
made the total inexact, which pooled two gaps and gave the last the whole of the first. Guesses that fit the total now stand.

| case | failed before | after |
| --- | --- | --- |
| 2039862 | 100 of 100 | 0 |
| 7052793 | 83 of 100 | 0 |
| the changed generator, seeds 0 to 15,999 | 82 | 4 |

In three of those four, both clocks changed while their nodes were off, or the write that recorded the jump failed. In the fourth
`overdue` is 6 s early: a neighbour that was 30 s ahead had raised the guess at two gaps, which were then pooled.

## What no node can know

In seed 3016541 a source accepts readings, writes nothing for 50 s, and comes back with its clock 30 s behind, on a disk that
does not record the jump. Its only neighbour is years ahead. I first thought that the neighbour's reading from before its own jump would
do, and it does cure the shrunk case. In the whole case that jump also falls while its node is off, and 71 timings of 100 still failed.
None does now that an idle node [writes the time down](needless-doubt.md), but that only shortens the quiet time.

Take two histories in which no clock changes while its node runs, and the neighbour's clock stays years ahead.

1. The source stops for *g* seconds, and its clock is right.
2. It stops for *g* + *e* seconds, and its clock loses *e* meanwhile. The neighbour stops for *e* longer too, and is *e* less far ahead.

Both nodes find the same disks, and read the same clocks from then on, so they do the same in both. Let a reading have 95 s to live when they
meet in the first. It must be delivered within 90 s. In the second it is then late for any *e* over 100. So one of the two promises must give way,
and only a second right clock can tell which history it is.

Holding back everything would lose readings whenever one neighbour's clock is wrong, which is the worse error. Tasks are different, and are meant
to wait. A device did hold back its own, but an issuer sent its tasks with a guessed age, and they ran. Such a copy now carries an upper bound of
its whole lifetime, so the device refuses it and the chain is filled again later. I kept it moving, since a task that may not leave has no second disk.

The first version did that for every guess. A mirror that had been given such a copy was then left with it to the end of its lifetime (1 in 6,000), so
a guess that two clocks find credible is exempt. The checker has no new excuse.
