# Second copies when a parent in rounds is lost

## The problem

Under rounds, a sensor whose post had just died went on waiting for its turn, and its reading was on one disk for 40 to 110 s. Four rules put off a mirror to save air:
a turn was coming, the reading had gone in a turn, the sensor was short of savings, or the channel had a queue. Each was right while the parent lived, and none asked whether it did.

**How it was measured.** Sensors that all hear each other send a reading every 30 s with 5% loss. Their post is killed for 200 s, at four timings. A cell of the table has the
readings whose second copy was late, in the best and the worst timing. The checker had looked for late copies only in meshes of up to 400 pieces, and said nothing of larger ones.
So the first figures showed no late copy in any crowd, even before the change. It now looks whenever a case asks it to.

| sensors and radio | contention | rounds before | rounds now |
| --- | --- | --- | --- |
| 4 on LoRa at 10% | 0 | 2 to 10 | 0 |
| 12 at 50 kbit/s | 0 | 12 to 22 | 0 |
| 30 at 50 kbit/s and 1% | 1 to 3 | 39 to 63 | 0 |
| 12 on LoRa | 13 to 14 | 30 to 46 | 0 to 1 |
| 30 on LoRa at 10% | 105 to 116 | 131 to 152 | 72 to 82 |
| 4 on LoRa at 1% | 4 to 19 | 9 to 18 | 0 to 5 |
| 10 on LoRa at 1% | 58 to 69 | 29 to 46 | 16 to 26 |

These are the timings that the rules were tuned on. The tests in `rounds_in_cells.rs` play three others.

## The principle

**A mirror may wait for a quicker way to a second disk only while that way is seen to work.** Each call says when the next is due. One missed call ends all four waits.
Likewise a parent that answers at once has no reason to put off a custody signal, so there only the signal counts, and a parent that cannot sync is no second disk.

## Where the time went after that

| step | 4 at 10% | 12 on LoRa |
| --- | --- | --- |
| the principle alone | 2 to 10 | not measured |
| a standby, made wherever the channel was calm | 0 | 1 to 30 |
| failures at a silent parent add no strain, together with two smaller changes | 0 | 0 to 6 |
| standbys are spread out in time, and each sensor picks the neighbour with the fewest | 0 | 6 to 13 |
| what the parent had taken goes a few at a time, 4 frames apart for each contender | | 2 to 15 |
| 12 frames apart | | 0 to 1 |

- **The principle alone gained nothing in a small cell.** The sensors had met nobody but their post, and the channel was too busy with their knocks for a join to seem timely.
  Contention was in time only because it keeps idle meetings. So a sensor now keeps one standby.
- **The largest load was not the new readings.** A post holds back receipts for up to 11 minutes. As its meeting ended, each sensor mirrored up to 22 readings that the post already had,
  ahead of its only copy. After 10 s with no answer it sent them to a second neighbour too.

## What failed, and wrong guesses

- **Sending those old readings a few at a time, with no pause,** gained nothing. Twelve sensors still filled the channel.
- **Waiting 30 s for a mirror's answer on a full channel** changed nothing.
- **A standby on LoRa at 1%** took a camp of 12 from 100% of its readings in time to 97%. Its probes cost an eighth of what a sensor earns. There is none there.
- **Making standbys whenever the load was low.** When the readings of a camp of 150 stopped, all joined at once and saturated their radios. Each sensor now has its own moment.

## Costs, and what is left

- On a full channel, the readings that a burnt post had not delivered get their new second disk later than the two minutes that are promised. That needs a second fire to matter, and an only copy needs one.
- On LoRa at 1%, a reading with its mirror and the answers takes about all that a sensor earns in 30 s. So copies are late once the savings are gone, after about two minutes.
- From about a dozen sensors on LoRa, copies are still sometimes late. In a camp of 30, knocks at the dead post take a sixth of the channel, and news of the lost route about as many datagrams as the readings.
- A parent that calls every 22 s can die between its call and a child's turn. The child learns that only when the next call is due.

## Readings that a restart stranded

A holder does not write down how often it has halved a reading's share, so after a restart it takes the share to be spent. A parked drone then gave passing trucks nothing, until the readings expired.
A path of twelve hops uses up a share in the same way.

- **Writing the depth down** needs a sync before each copy leaves.
- **Trusting the stored depth** would hand out the same share again at each restart, with no bound.
- **Handing over the last share** moves one copy, and a lost frame ends it. A restarted sensor's copies have no share to hand over.
- **Chosen: a reading with no share goes to a hub that is worth a copy at any price.** Only hubs take these, so they add one for each hub at most.
  On one run of `patrols.toml`, the bytes on air went from 120.2 to 119.9 MB, and the readings' p99 over the floor from 181 to 163 s. The tasks' p99 went from 14 to 102 s, which is about two tasks, and was not traced.

## A join to a post that has gone

Seed 5,040,000,251 lost two tasks. Their sensor had no meeting, and knocked at a post that had left for 80 s while a neighbour's beacons came. A node makes one join at a time,
and left a silent parent only for a neighbour that was as near to a post. Now it leaves it for any that it hears, after two failures and 20 s of silence.
That mended the seed. A test of five timings passed once, and failed at the fifth after other changes to the link, which was not traced. So the case is played at twenty timings as an open bug.

Of 2,800 unused seeds on modems before that change, 17 failed. Two lost a message: this one, and one at 3 kbit/s and 1% that contention loses too.
