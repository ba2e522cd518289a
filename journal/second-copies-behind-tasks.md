# Second copies behind large tasks

## The problem

In seed 4055640 a sensor and a post send each other two tasks of 64 KiB at 20 kbit/s. The sensor also holds 100 readings, and burns after 148 s.
Most of them were lost. The normal lane should get one turn in eight, but the trace showed no reading crossing that link at all.

Urgent frames may go a little early. After a batch of them they wait for the normal gate, unless something else has had a turn, and a grant counts.
With urgent traffic both ways there is always a grant, so the normal gate never opened. The link's test flooded one way only.

## What was done

The turn that the normal lane is owed is now one of the urgent lane's.

| normal lane's share, under urgent floods both ways | before | after |
| --- | --- | --- |
| 1 Mbit/s: to the same neighbour; to another | 12%; 0.06% | 13%; 13% |
| 50 kbit/s | 7%; 1.4% | 12%; 13% |
| 20 kbit/s | 4%; 3% | 11%; 13% |

At first any seven urgent turns earned it, and tasks in heal-storm took 0.52 to 0.60 s at p99, up from 0.49 to 0.51 (`sim`, seeds 51 to 53). Counting
only turns for which both lanes were waiting brought that back to 0.50 to 0.51.

An eighth of the sensor's half of that link is under 100 bytes a second, so the readings would still need over five minutes. Once urgent traffic
has waited for 10 s with no break, the source now sends readings that are on one disk in the urgent lane, byte for byte with the tasks.

I weighed making the lanes alternate instead. That is simpler, but it would also halve the speed of tasks for files and for backlog that already has two disks.

| rule | readings saved, of 100 |
| --- | --- |
| before | 4 to 60 in 100 timings, median 16 |
| every other turn after 10 s of airtime, for readings that had never left | 96 in the one timing read; 98 timings of 100 still lost something |
| equal bytes, for any that no neighbour has | 88 to 100 in ten timings |
| the same, after 10 s of real time | 100 in all 100 timings |

The second rule left out a run that had gone to a neighbour who never got it. In the third, 10 s of airtime took 36 s to send. It also took
the moment between a flow's turn and its next planning for a break, and started again.

## What the link could have carried

The radio moves 2,500 bytes a second, for 88% of the time. Less framing and 10% loss, that is about 270 kB in 148 s, and the two nodes have 297 kB for each other.
Neither knows which will burn, so something must still be on one disk. It is the sensor's second task, and the checker objects in 61 timings of 100, since
it allows time only for what a node still holds when it burns. I left the checker alone: counting what had already been delivered would have excused the readings too.

Seed 120750 is different, and is not mended. One task has 85 s from the first hello. It needs 34 s of airtime, or 50 s if the 30% of frames that come
up to 20 s late are all sent again. The sender fills only half of the radio, as credit comes slowly over a round trip of 2 s with that much missing, and three pieces
went to a second neighbour that then left. About 25 pieces of 32 arrive. I took the cure to lie in the link's credit, but with three times as much
outstanding, all of 100 timings still fail.
