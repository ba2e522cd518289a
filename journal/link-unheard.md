# Airtime that a radio cannot hear

## The problem

A lost datagram occupies its receiver all the same. A radio kept to 88% of what it sent and heard, and learnt of lost
frames only from a later one. So 2% unheard was enough to break the limit of 90%. It showed in three ways.

| where | what the trace showed |
| --- | --- |
| seed 8606413, 9.04 s of 10 | A loaded hub at 20 kbit/s met three strangers at 29% loss. Handshakes of 87 ms each were lost on their way to it, and never counted. |
| a truck with 130 neighbours at 100 kbit/s, in bursts of 90% loss: 9.28 s | In a like run it sent on credit for 0.8 s of each second. Its neighbours' probes took up to 0.2 s, and it heard a tenth of them. |
| 200 strangers at a loaded hub, 30% loss | Three calls in ten went uncounted. At 1 Mbit/s the lost beacons alone are 1.5% of the radio. |

We had guessed that the second was a storm of greetings. Nearly all of it was the truck's own data.

## What was chosen

A second clock, `feared`, is `used` plus guesses. Data, grants and greetings wait for it. Acknowledgements and probes do
not, since [holding those back ends meetings](link-crowds.md).

| guess | when |
| --- | --- |
| the beacons that a peer seems to have skipped, four at most | its next one arrives |
| half a handshake | a greeting is sent |
| one more call | a call of a crowd that is not paced yet arrives |
| two probes | a probe is repeated |
| up to as much again as is sent | the radio seems deaf |

A radio seems deaf after four usual gaps between beacons, or on a slow radio after two batches of data with no frame
heard. Four frames in a row with no loss overrule that.

Runs over 90%, and the busiest 10 s of any. The cases are those of `tests/link/unheard.rs`, some with more seeds.

| | before | after |
| --- | --- | --- |
| 7 strangers, 20 kbit/s | 11 of 200, 91.6% | 0, 86.8% |
| 7 strangers, 50 kbit/s | 8 of 200, 91.9% | 0, 87.6% |
| 200 sensors, 50 kbit/s | 4 of 20, 99.9% | 0, 88.9% |
| 200 carriers, 1 Mbit/s | 6 of 20, 91.0% | 0, 88.1% |
| jammed at 99%, 7 at 20 kbit/s | 14 of 20, 94.9% | 0 of 100, 85.4% |
| jammed at 90%, 30 at 50 kbit/s | 20 of 20, 96.4% | 0 of 100, 86.8% |
| jammed at 90%, 130 at 100 kbit/s | 2 of 20, 90.2% | 0, 87.1% |
| jammed at 99%, 130 at 1 Mbit/s | 16 of 20, 92.0% | 0, 85.4% |

The price is at 20 kbit/s. A hub meets 200 strangers in 84 s where it took 73, and at 30% loss in 145 where it took 127. One
that sends to four at 30% loss moves 12% less. Thirteen other pairs and stars, of 20 kbit/s to 1 Mbit/s, lost 3% at most.

## What was tried and dropped

- *Letting the ledger, guesses and all, hold back acknowledgements.* 100 arriving carriers ended the hub's meeting with its
  busy neighbour in nearly every run, against 1 in 20.
- *Judging deafness by beacons alone.* A crowd that starts together beacons in waves. A hub sending to 130 fell from 88% to
  69% with no jammer. With frames to overrule the beacons it is 81%.
- *Beacons and frames, with no count of unanswered data.* Seven sensors' beacons are missed only after 3 s: 1 run of 100 reached 90.9%.
- *That count on fast radios too.* Grants from 130 receivers also come in waves, and the hub fell to 75%.

## What is left

200 strangers still take a loaded hub at 20 kbit/s over 90%, in 4 to 7 runs of 20, and to 96% at worst. The hub falls silent
within a second. Their first beacons take 2 to 4.5 s, and their hellos 2.4 s, sometimes twice, before its beacon can tell them of
the crowd. To absorb 7 s of that it would have to keep to 66% at all times.

## The reference workloads

Means of seeds 51 to 53 under `embermesh sim`, before and after. The differences are smaller than those between seeds.

| | drain, or last file | bytes | task p99 |
| --- | --- | --- | --- |
| heal-storm | 48.5, 48.6 s | 760.5, 760.5 MB | 0.49, 0.51 s |
| heal-narrow | 312.2, 312.0 s | 1,074.5, 1,074.3 MB | 0.55, 0.52 s |
| flap | 280.2, 281.2 s | 52.7, 52.7 MB | 3.52, 3.54 s |
