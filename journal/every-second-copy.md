# Judging the second copy of every message

## The problem

The search saw a late second copy only when a source burnt at the right moment, in about one seed of 1,500. That is too rare to compare two designs.

## What was built

The simulator notes when each message is first whole on the synced disks of others than its source. In seeds from 12,000,000,000, the checker asks whether a fire
just before then would have broken the promise. It uses the rule of a real fire: 30 s, and twice the time to send what the source holds, with no allowance for a duty cycle.
A spare counts as a copy. Runs of over 400 pieces or 16 nodes are not judged, since their disks are read only now and then.

| seeds from | kind | of 500, with a late copy |
| --- | --- | --- |
| 12,000,000,000 | ordinary | 3 |
| 12,100,000,000 | on modems | 117 |
| 12,200,000,000 | for any post | 32 |
| 12,300,000,000 | with sleep | 42 |

So the check has its own seeds. In the other ranges it would hide every other failure.

**We had guessed that duty cycles explained nearly all of it.** Of 600 seeds on modems, 59 of 118 fail at 1%, and 45 of 250 at 10%. But so do 37 of 232 with no duty cycle,
31 of them at 5.5 kbit/s or less. Six of those were shrunk, and only the last row was traced:

| seeds, less 12,100,000,000 | what is left of the case |
| --- | --- |
| 102, 545 | One file goes over two clean hops. It is whole at the relay only seconds before it is delivered, so passing it on seems to take half of the source's air. |
| 34, 392, 556 | Several nodes come into earshot at once, and the copy takes 40 s. |
| 488 | The first meeting takes 43 s. The file then goes both to its destination and to a mirror. |

## Trials

Each cell is how many of 20 timings fail. The last column is how many of the 118 seeds at 1% have a late copy. Seeds 5033000703 and 5031001564 fail at all 20 in every row.

| trial | 5271000394 | 8000042760 | 8000044968 | 5031001564, shrunk | 10023100162 | seeds |
| --- | --- | --- | --- | --- | --- | --- |
| none: savings, gift and earnings of 16%, 8% and 75.5% | 20 | 17 | 20 | 20 | 13 | 59 |
| 8%, 8% and 83.5%, as in 0.5.0 | 20 | 17 | 19 | 20 | 0 | |
| 12%, 12% and 75.5% | 18 | 10 | 17 | 0 | 1 | 55 |
| 16%, 16% and 67.5% | 17 | 4 | 17 | 1 | 18 | |
| 16%, 16% and 83.5%, which is unlawful if a first start is ever repeated | 15 | 4 | 14 | 1 | 1 | |
| every repeat to a silent peer must be earned | 20 | 16 | 20 | 0 | 10 | 57 |
| calls and beacons wait behind an only copy | 20 | 17 | 20 | 20 | 7 | |
| an only copy may spend the whole reserve | | | | | | 59 |
| it seeks a neighbour from smaller savings | | | | | | 58 |

None was taken. [duty-cycle-switches.patch](../experiments/duty-cycle-switches.patch) has them. Savings and a gift of 12% look best, but the search's storms all fall
in the first five minutes of a first start. They would take a quarter of the savings from every node that has been up for long.

[Making no mirror while the destination takes pieces](../experiments/no-mirror-beside-the-destination.patch) brought the copy of seed 488 from 256 s to 212 s, which is still late.
Of the 600 seeds, 143 had a late copy before, 146 with that rule for files, and 144 with it for all. Those two runs also had [fewer beacons](bugs/talk-takes-a-third-of-one-percent.md).

## What no lawful schedule can do

A node that has lost its disk may just have sent a burst, and may be lost again. So it can send for at most its duty cycle of its uptime. At 3 kbit/s and 1%,
the two frames of its handshake take 0.65 s, so it can take no copy in its first 65 s. Only a witness of its past could change that.

In seed 5033000703 the source restarts 50 times while it accepts 50 readings, and once more at 167 s. It meets its neighbour only after the last reading,
so no rule of admission applies. It then has 15 s of airtime, and spends it on two meetings, on calls to a post that has left, and probably on the headers of some 50 flows, one for each start.
The readings alone would need 5.3 s, so this one is a fault of design, and not of physics.

## Not tried

- **Admission by the link's measured price.** Admission refuses only readings, and only those that follow others beside a neighbour that is met. It would not reach a first message, a task or a file.
- **A relay that takes a whole only copy before it passes any on.** That is the next thing to try for seeds 102 and 545.
- **Giving back savings that were spent over an hour ago.** The law bounds no longer span, so a busy radio at 1% could keep up 91.5% of its allowance in place of 75.5%. It gains nothing in a start's first hour.
